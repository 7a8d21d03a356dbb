package scheduler

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator/shard"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// renewalPoll is short beside any retention time, and a look at pins that are not due costs next to nothing.
	renewalPoll = time.Second
	// renewalGrace is how long a pin's renewals may fail before users are told.
	renewalGrace = 3 * time.Second
	// firstLookPatience is how long a list of the pins waits for those whose content has not been looked at.
	firstLookPatience = 10 * time.Second
)

// Parts implements shard.Archive.
func (t *term) Parts(ctx context.Context, record *wire.Build) ([]*wire.Build, error) {
	records := []*wire.Build{record}
	commands, err := t.partsOf(ctx, record.Summary())
	if err != nil {
		return nil, err
	}
	own, _ := wholeOf(record.Summary())
	for _, part := range commands[own] {
		if other, err := t.ledger.State().Build(part.GetId()); err != nil {
			return nil, err
		} else if other != nil && other.GetId() != record.GetId() {
			records = append(records, other)
		}
	}
	return records, nil
}

func (t *term) renew(ctx context.Context, pin *wire.Pin) (renewed *wire.Pin, gone bool, err error) {
	return t.renewIn(ctx, t.storeForQuestions(), pin)
}

func (t *term) renewIn(
	ctx context.Context, store impatientStore, pin *wire.Pin,
) (renewed *wire.Pin, gone bool, err error) {
	err = t.forPin(ctx, store, func(asker shard.Asker) (err error) {
		renewed, gone, err = t.shard.Renew(ctx, asker, t, pin)
		return err
	})
	return renewed, gone, err
}

// forPin has work take its turn among the queries, since it may need as much memory.
func (t *term) forPin(ctx context.Context, store impatientStore, work func(shard.Asker) error) error {
	store.trustsRestarts = true
	return t.inTurn(ctx, store, work)
}

func (t *term) recordRenewal(ctx context.Context, held *wire.Pin) (gone bool, err error) {
	renewed, gone, err := t.renew(ctx, held)
	if err != nil {
		return false, err
	}
	return gone, t.changePin(ctx, &wire.Fact{Kind: &wire.Fact_PinRenewed{PinRenewed: renewed}})
}

// recordStamps renews a pin whose list or answers could not be stored. Or else it would stop the very collection that
// makes room for them.
func (t *term) recordStamps(held *wire.Pin) error {
	var renewed *wire.Pin
	err := t.forPin(t.ctx, t.storeForQuestions(), func(asker shard.Asker) (err error) {
		renewed, err = t.shard.RenewInPlace(t.ctx, asker, t, held)
		return err
	})
	if err != nil {
		return err
	}
	return t.changePin(t.ctx, &wire.Fact{Kind: &wire.Fact_PinRenewed{PinRenewed: renewed}})
}

// renewPins keeps the pins from holding the horizon back, until the term ends.
func (t *term) renewPins() {
	complaints, state := rate.Sometimes{Interval: time.Minute}, t.ledger.State()
	// A pin stays due while a part of its command runs long. Once in a period will do for that.
	var period content.Period
	renewed := map[uint64]bool{}
	for sleep(t.ctx, renewalPoll) == nil {
		if now := state.Period(); now != period {
			period, renewed = now, map[uint64]bool{}
		}
		for _, pin := range state.DuePins() {
			if renewed[pin.GetIndex()] && pin.Size != nil && pin.GetCommand() != nil {
				continue
			}
			began := time.Now()
			_, err := t.recordRenewal(t.ctx, pin)
			t.stuckPins.note(pin, began, err)
			if err != nil && content.Period(pin.GetPeriod()) < state.Period() && t.someCacheIsFull() {
				err = errors.Join(err, t.recordStamps(pin))
			}
			if renewed[pin.GetIndex()] = err == nil; err != nil && t.ctx.Err() == nil {
				complaints.Do(func() {
					slog.Warn("could not renew a pin; if that lasts, collection stops", "pin", string(pin.GetName()), "error", err)
				})
			}
		}
		for _, pin := range t.unsoughtPins(t.reach()) {
			began := time.Now()
			t.stuckPins.note(pin, began, t.seek(pin))
		}
	}
}

func (t *term) someCacheIsFull() bool {
	return slices.ContainsFunc(t.roster.Members().ServingCaches(), func(member cluster.Member) bool {
		return t.caches.Report(member.Name).Answer.GetFull()
	})
}

// stuckPins are those whose last renewal failed. It is safe for concurrent use, while one goroutine calls note.
type stuckPins struct{ byIndex sync.Map }

type stuckPin struct {
	since  time.Time
	reason string
}

func (s *stuckPins) note(pin *wire.Pin, began time.Time, err error) {
	if err == nil {
		s.byIndex.Delete(pin.GetIndex())
		return
	}
	if earlier, was := s.byIndex.Load(pin.GetIndex()); was {
		began = earlier.(stuckPin).since
	}
	s.byIndex.Store(pin.GetIndex(), stuckPin{began, strings.ToValidUTF8(err.Error(), "?")})
}

// problem returns why a pin's renewals keep failing, or "".
func (s *stuckPins) problem(pin *wire.Pin) string {
	if stuck, is := s.byIndex.Load(pin.GetIndex()); is && time.Since(stuck.(stuckPin).since) >= renewalGrace {
		return stuck.(stuckPin).reason
	}
	return ""
}

// checkedPins returns all pins, with their problems. It waits a while for those whose content has not been looked
// at, as after a restore.
func (t *term) checkedPins(ctx context.Context) []*wire.Pin {
	ctx, cancel := context.WithTimeout(ctx, firstLookPatience)
	defer cancel()
	state, unseen := t.ledger.State(), map[uint64]bool{}
	for again := true; again; again = len(unseen) > 0 && sleep(ctx, renewalPoll/10) == nil {
		clear(unseen)
		for _, pin := range state.DuePins() {
			if pin.Size == nil && t.stuckPins.problem(pin) == "" {
				unseen[pin.GetIndex()] = true
			}
		}
	}
	pins := state.Pins()
	for i, pin := range pins {
		pins[i] = proto.CloneOf(pin)
		if pins[i].Lists, pins[i].Problem = nil, t.stuckPins.problem(pin); unseen[pin.GetIndex()] && pin.Size == nil {
			pins[i].Problem = "its content has not been looked at yet"
		}
	}
	return pins
}

// pinsProblem names the pins whose renewals keep failing, or returns "".
func (t *term) pinsProblem() string {
	const shown = 5
	stuck := slices.DeleteFunc(t.ledger.State().DuePins(), func(p *wire.Pin) bool { return t.stuckPins.problem(p) == "" })
	if len(stuck) == 0 {
		return ""
	}
	var names []string
	for _, pin := range stuck[:min(len(stuck), shown)] {
		names = append(names, fmt.Sprintf("%q", pin.GetName()))
	}
	if len(stuck) > shown {
		names = append(names, fmt.Sprintf("and %d more", len(stuck)-shown))
	}
	reason := t.stuckPins.problem(stuck[0])
	return fmt.Sprintf("cannot renew the pin %s, which holds up collection: %s", strings.Join(names, ", "), reason)
}
