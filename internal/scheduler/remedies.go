package scheduler

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/ledger/backup"
	"github.com/quarrylabs/quarry/internal/ledger/provenance"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// MaxRuleSteps bounds the steps that one rule of quarantine names.
	MaxRuleSteps = 10_000
	pieceBytes   = 256 << 10
)

// remedies serves the admins' calls that mend or copy the ledger.
type remedies struct {
	wire.UnimplementedRemediesServer
	scheduler *scheduler

	// counting admits one scan of the trace at a time.
	counting sync.Mutex
	covered  map[string]int64 // by the rule's key; what a rule covers never changes
}

// Quarantine implements wire.RemediesServer.
func (r *remedies) Quarantine(ctx context.Context, request *wire.QuarantineRequest) (report *wire.QuarantineReport, err error) {
	rule := request.GetRule()
	if err := checkRule(rule); err != nil {
		return nil, err
	}
	rule.Admin, rule.Time, rule.Index = rpc.Caller(ctx).Name, time.Now().UnixMicro(), math.MaxUint64
	err = r.scheduler.lead(ctx, func(ctx context.Context, t *term) error {
		if err := t.checkRecorded(ctx, wire.ToDigests(rule.GetSteps())); err != nil {
			return err
		}
		if request.GetTerm() != t.number {
			return errNotLeading // so that the client reads the stopwatch again
		}
		dated := rule
		if !request.GetDryRun() {
			if dated, err = t.addRule(ctx, dated); err != nil {
				return err
			}
			if err := t.gateways.outwait(ctx); err != nil {
				return err
			}
		}
		reports, err := r.count(ctx, dated)
		report = reports[0]
		return err
	})
	return report, err
}

// Stopwatch implements wire.RemediesServer.
func (r *remedies) Stopwatch(ctx context.Context, _ *wire.StopwatchRequest) (now *wire.StopwatchReading, err error) {
	err = r.scheduler.lead(ctx, func(_ context.Context, t *term) error {
		now = t.ledger.Stopwatch()
		return nil
	})
	return now, err
}

func checkRule(rule *wire.QuarantineRule) error {
	switch bySteps := len(rule.GetSteps()) > 0; {
	case rule.GetKey() == "" || bySteps == (rule.GetBuilder() != ""):
		return status.Error(codes.InvalidArgument, "a rule needs a key, and either steps or a builder")
	case len(rule.GetSteps()) > MaxRuleSteps:
		return status.Errorf(codes.InvalidArgument, "a rule may name %d steps at most", MaxRuleSteps)
	case slices.ContainsFunc(rule.GetSteps(), func(id []byte) bool { return len(id) != len(content.Digest{}) }):
		return status.Error(codes.InvalidArgument, "a step's id is no digest")
	case max(len(rule.GetKey()), len(rule.GetBuilder()), len(rule.GetReason())) > maxNameBytes:
		return status.Errorf(codes.InvalidArgument, "a key, a builder's name or a reason may have %d bytes at most", maxNameBytes)
	case rule.Since != nil && rule.Until != nil && rule.GetSince() > rule.GetUntil():
		return status.Error(codes.InvalidArgument, "the range of time ends before it begins")
	}
	return nil
}

// checkRecorded refuses a step that has no entry, since a rule would never cover it.
func (t *term) checkRecorded(ctx context.Context, ids []step.ID) error {
	if err := t.ledger.Confirm(ctx); err != nil {
		return err
	}
	entries, err := t.ledger.State().Lookup(ids)
	if at := slices.Index(entries, nil); err == nil && at >= 0 {
		return status.Errorf(codes.NotFound, "the trace has no entry for %s", ids[at])
	}
	return err
}

// addRule returns the rule as the ledger has it, once that is safe.
func (t *term) addRule(ctx context.Context, rule *wire.QuarantineRule) (*wire.QuarantineRule, error) {
	if err := t.apply(ctx, &wire.Fact{Kind: &wire.Fact_Quarantined{Quarantined: rule}}); err != nil {
		return nil, err
	}
	added := t.ledger.State().Rule(rule.GetKey())
	if added == nil {
		return nil, status.Error(codes.Internal, "the ledger has not taken the rule")
	}
	slog.Info("quarantined", "admin", added.GetAdmin(), "steps", len(added.GetSteps()), "builder", added.GetBuilder())
	return added, t.ledger.Confirm(ctx)
}

// Quarantines implements wire.RemediesServer.
func (r *remedies) Quarantines(_ *wire.QuarantinesRequest, stream wire.Remedies_QuarantinesServer) error {
	return r.scheduler.lead(stream.Context(), func(ctx context.Context, t *term) error {
		rules := t.ledger.State().Rules()
		if err := t.ledger.Confirm(ctx); err != nil {
			return err
		}
		reports, err := r.count(ctx, rules...)
		for i := 0; err == nil && i < len(reports); i++ {
			err = stream.Send(reports[i])
		}
		return err
	})
}

// Quarantined implements wire.InsightServer.
func (s *scheduler) Quarantined(ctx context.Context, request *wire.QuarantinedRequest) (response *wire.QuarantinedResponse, err error) {
	if len(request.GetSteps()) > MaxRuleSteps {
		return nil, status.Errorf(codes.InvalidArgument, "one call may ask about %d steps at most", MaxRuleSteps)
	}
	err = s.lead(ctx, func(ctx context.Context, t *term) error {
		if err := t.ledger.Confirm(ctx); err != nil {
			return err
		}
		response = new(wire.QuarantinedResponse)
		if rules := t.ledger.State().Rules(); len(rules) > 0 {
			response.Newest = fmt.Sprint(rules[len(rules)-1].GetIndex(), "@", rules[len(rules)-1].GetTime())
		}
		quarantine := t.ledger.State().Quarantine(math.MaxUint64)
		if floor := quarantine.Floor(); floor.Index > 0 {
			response.Newest += fmt.Sprint("+", floor.Index)
		}
		entries, err := t.ledger.State().Lookup(wire.ToDigests(request.GetSteps()))
		for _, entry := range entries {
			const unknown = 0 // the behaviour. The caller asks for the step again, and a sound entry is then a hit
			if quarantine.Holds(entry) || request.GetForReuse() && quarantine.Bars(entry, unknown) {
				response.Steps = append(response.Steps, entry.ID[:])
			}
		}
		return err
	})
	return response, err
}

// count says how many entries each rule covers, with the reruns that may stand in for one.
// Rules by builder that it has not met share one scan of the trace.
func (r *remedies) count(ctx context.Context, rules ...*wire.QuarantineRule) ([]*wire.QuarantineReport, error) {
	r.counting.Lock()
	defer r.counting.Unlock()
	type tally struct {
		step.Rule
		report *wire.QuarantineReport
	}
	var reports []*wire.QuarantineReport
	var counters []tally
	for _, rule := range rules {
		entries, known := r.covered[rule.GetKey()]
		report := &wire.QuarantineReport{Rule: rule, Entries: entries}
		if parsed := wire.ToRule(rule); parsed.Builder == "" {
			report.Entries = int64(len(parsed.Steps))
		} else if !known {
			counters = append(counters, tally{parsed, report})
		}
		reports = append(reports, report)
	}
	if len(counters) == 0 {
		return reports, nil
	}
	tallyRun := func(entry *step.Entry) error {
		for i := range counters {
			if counters[i].Covers(entry) {
				counters[i].report.Entries++
			}
		}
		return ctx.Err()
	}
	state := r.scheduler.ledger.State()
	err := errors.Join(state.EachEntry(tallyRun), state.EachLaterRun(tallyRun))
	for _, t := range counters {
		if err == nil && t.Index != math.MaxUint64 { // which a dry run has
			r.covered[t.report.GetRule().GetKey()] = t.report.GetEntries()
		}
	}
	return reports, err
}

// Backup implements wire.RemediesServer. The barrier makes the snapshot one
// that holds all that was confirmed before the call, and nothing that can still be lost.
func (r *remedies) Backup(_ *wire.BackupRequest, stream wire.Remedies_BackupServer) error {
	return r.scheduler.lead(stream.Context(), func(ctx context.Context, t *term) error {
		snapshot, err := t.ledger.State().Snapshot()
		if err != nil {
			return err
		}
		defer snapshot.Close()
		if err := t.ledger.Confirm(ctx); err != nil {
			return err
		}
		return backup.Write(pieceWriter{ctx, stream}, snapshot, provenance.ClusterOf(r.scheduler.config.Credential))
	})
}

type pieceWriter struct {
	ctx    context.Context
	stream wire.Remedies_BackupServer
}

func (w pieceWriter) Write(data []byte) (int, error) {
	for piece := range slices.Chunk(data, pieceBytes) {
		if err := w.ctx.Err(); err != nil {
			return 0, err
		}
		if err := w.stream.Send(&wire.BackupPiece{Data: slices.Clone(piece)}); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}
