package scheduler

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/ledger/state"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A rule of quarantine goes by when entries were recorded, which a leader's wrong clock may have told.
// So its range is made to include the steps that started in it by their builder's clock.

// misdatedSuffix ends the key of a rule for what a builder's own rule has missed.
const misdatedSuffix = " misdated"

// usualStep is how long after its start a step may be recorded without a clock being wrong. A rule takes all that was recorded
// in its range, so one that waited for every step under way at its end would take many later ones.
const usualStep = time.Hour

// dateRot makes rot, which may be nil, as old as either the builder's clock or this one has it.
func dateRot(rot *wire.Rot, now time.Time) {
	if rot != nil {
		rot.Age = max(rot.GetAge(), now.UnixMicro()-rot.GetSince())
	}
}

// A span is a range of Unix microseconds, with both ends.
type span struct{ first, last int64 }

// findMisdated returns, for each rule by builder, when the steps were recorded that started in its range, whose
// dates are suspect, and that it misses, or nil if there are none. It scans the trace once.
func findMisdated(ctx context.Context, ledger *state.State, rules ...*wire.QuarantineRule) ([]*span, error) {
	spans, parsed := make([]*span, len(rules)), make([]step.Rule, len(rules))
	for i, rule := range rules {
		parsed[i] = wire.ToRule(rule)
	}
	err := ledger.EachEntry(func(entry *step.Entry) error {
		if took := entry.Recorded.Sub(entry.Started); took >= 0 && took <= usualStep {
			return ctx.Err()
		}
		atStart, recorded := *entry, entry.Recorded.UnixMicro()
		atStart.Recorded = entry.Started
		for i := range parsed {
			if parsed[i].Covers(&atStart) && !parsed[i].Covers(entry) {
				if spans[i] == nil {
					spans[i] = &span{recorded, recorded}
				}
				*spans[i] = span{min(spans[i].first, recorded), max(spans[i].last, recorded)}
			}
		}
		return ctx.Err()
	})
	return spans, err
}

// widen returns an admin's rule with a range that misses no misdated step which started in it.
func widen(ctx context.Context, ledger *state.State, rule *wire.QuarantineRule) (*wire.QuarantineRule, error) {
	if rule.Since == nil && rule.Until == nil {
		return rule, nil
	}
	spans, err := findMisdated(ctx, ledger, rule)
	if err != nil || spans[0] == nil {
		return rule, err
	}
	if rule = proto.CloneOf(rule); rule.Since != nil {
		rule.Since = new(min(rule.GetSince(), spans[0].first))
	}
	if rule.Until != nil {
		rule.Until = new(max(rule.GetUntil(), spans[0].last))
	}
	return rule, nil
}

// quarantineMisdated adds a second rule wherever one for rot, which cannot wait for a scan of the trace, has missed entries.
func (t *term) quarantineMisdated() {
	for sleep(t.ctx, time.Second) == nil {
		if err := t.checkDates(t.ctx); err != nil && t.ctx.Err() == nil {
			slog.Warn("cannot look for entries that a quarantine has missed", "error", err)
			_ = sleep(t.ctx, time.Minute) // the loop sees the term's end
		}
	}
}

func (t *term) checkDates(ctx context.Context) error {
	rules := slices.DeleteFunc(t.ledger.State().Rules(), func(rule *wire.QuarantineRule) bool {
		_, checked := t.datesChecked.Load(rule.GetKey())
		return checked || rule.GetAdmin() != rule.GetBuilder() || rule.Since == nil || rule.Until != nil
	})
	if len(rules) == 0 {
		return nil
	}
	spans, err := findMisdated(ctx, t.ledger.State(), rules...)
	if err != nil {
		return err
	}
	for i, rule := range rules {
		if missed := spans[i]; missed != nil {
			second := proto.CloneOf(rule)
			second.Key, second.Since, second.Until, second.Time = rule.GetKey()+misdatedSuffix, &missed.first, &missed.last, time.Now().UnixMicro()
			if _, err := t.addRule(ctx, second); err != nil {
				return err
			}
		}
		t.datesChecked.Store(rule.GetKey(), true)
	}
	return nil
}
