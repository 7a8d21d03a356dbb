package sim

import (
	"context"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator/query"
	"github.com/quarrylabs/quarry/internal/ledger/state"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
	"github.com/quarrylabs/quarry/test/model"
	"github.com/quarrylabs/quarry/test/sim/kernel"
)

// This file has reports, unreproducible steps and pins, and mirrors scheduler/pins.go.

const (
	tallyLapses       = "lapses"
	tallyLaterReports = "hits with a rerun's reports"
	tallyRenewals     = "renewals of pins"
)

// addTests makes most recipes have a step with reports, of which most are unreproducible.
func (w *workload) addTests() {
	k, reports := w.cluster.checker, []step.Report{{Name: "junit", Path: "junit"}}
	w.tested = &model.Program{Run: w.steady.Run, Traits: step.Traits{Reports: reports}}
	w.stamping = &model.Program{Traits: step.Traits{Reports: reports, Unreproducible: true}}
	w.stamping.Run = func(tree content.Digest) map[string]*model.Value {
		return k.recordedAttempt(k.generationOf(step.Identify(w.stamping.Command(), tree, k.judgedImage())))
	}
	w.programs[w.tested.Command()], w.programs[w.stamping.Command()] = w.tested, w.stamping
}

// generationOf returns the successor of id whose output "a" the judged build has, or else id.
// The interpreter then demands that all else is of that run too.
func (k *checker) generationOf(id step.ID) step.ID {
	outputs := wire.ToOutputs(k.judged.GetResult().GetOutputs())
	for next := id; k.trace[next] != nil && k.trace[next].Unreproducible; next = step.Successor(next) {
		if slices.Contains(outputs, k.trace[next].Outputs[0]) {
			return next
		}
	}
	return id
}

// checkLapse demands that no entry lapses while its outputs are promised, however silent the nodes are.
func (k *checker) checkLapse(record *wire.Build, lapse *wire.EntriesLapsed) {
	k.tally[tallyLapses]++
	for _, id := range wire.ToDigests(lapse.GetIds()) {
		if entry := k.trace[id]; !entry.Unreproducible || !k.bytesLost && !k.mayHaveExpired(record, entry) {
			k.failf(ruleWriteOnce, "%s has had the entry of %s lapse for no good reason", record.GetId(), id)
		}
	}
}

// claimReports takes an entry's own if they are whole, and otherwise those of its last rerun.
func (k *checker) claimReports(id string, entry *step.Entry) {
	reports := entry.Reports
	if reports == (content.Ref{}) {
		return
	}
	later, err := k.ledger.StandIns([]*step.Entry{entry}, step.Sight{Until: k.judged.GetFinishedIndex()})
	k.cluster.must(err)
	if later[0].Reports != (content.Ref{}) {
		// While the collection of its own is under way, the checker cannot tell which the build took.
		if !slices.ContainsFunc(k.closure(reports), func(ref content.Ref) bool { return k.read(ref) == nil }) {
			return
		}
		reports = later[0].Reports
		k.tally[tallyLaterReports]++
	}
	k.keep(ruleOutputs, reports)
	k.claim(id, reports)
}

func (t *term) goWithCache(body func(*task)) {
	runtime := &task{}
	runtime.store = t.cluster.newStore(schedulerPatience, t.Go(func(*kernel.Task) { body(runtime) }))
}

// An archive knows no command of several builds, and stores no answers.
type archive struct{}

func (archive) Parts(_ context.Context, record *wire.Build) ([]*wire.Build, error) {
	return []*wire.Build{record}, nil
}

func (archive) Fix(ctx context.Context, _ *wire.Build, view *query.View) ([]content.Node, error) {
	_, err := view.List(ctx)
	return nil, err
}

func (t *term) renewPins() {
	t.goWithCache(func(runtime *task) {
		for ; !t.ended; runtime.task.Sleep(time.Second) {
			for _, pin := range t.replica.State().DuePins() {
				if renewed, _, err := t.shard.Renew(context.Background(), runtime, archive{}, pin); err == nil {
					t.cluster.checker.tally[tallyRenewals]++
					t.Propose(&wire.Fact{Kind: &wire.Fact_PinRenewed{PinRenewed: renewed}})
				}
			}
		}
	})
}

// pin tries once to pin a build that has ended, and unpins it after a while.
func (u *users) pin(o *order, while time.Duration) {
	k := u.cluster.checker
	pin := &wire.Pin{Name: []byte(o.id()), Build: o.id(), BuildIndex: k.builds[o.id()].GetAcceptedIndex()}
	u.start(func(s *store) {
		verdict := atLeader(u, s.task, func(t *term, reply func(state.Verdict)) {
			t.goWithCache(func(runtime *task) {
				if pin, gone, err := t.shard.Renew(context.Background(), runtime, archive{}, pin); err != nil || gone {
					reply(state.Unknown)
				} else {
					t.post(func() { t.leader.ChangePin(&wire.Fact{Kind: &wire.Fact_PinAdded{PinAdded: pin}}, reply) })
				}
			})
		})
		k.tally["pins "+verdict.String()]++
		k.claims[o.id()].pinned = verdict == state.Recorded || verdict == state.Repeated
		s.task.Sleep(while)
		k.claims[o.id()].pinned = false
		atLeader(u, s.task, func(t *term, reply func(state.Verdict)) {
			held := &wire.Pin{Name: pin.GetName(), Index: t.replica.State().Pin(pin.GetName()).GetIndex()}
			t.leader.ChangePin(&wire.Fact{Kind: &wire.Fact_PinRemoved{PinRemoved: held}}, reply)
		})
	})
}
