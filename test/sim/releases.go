package sim

import (
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
	"github.com/quarrylabs/quarry/test/model"
)

// This file has reports and unreproducible steps.

const (
	tallyLapses       = "lapses"
	tallyLaterReports = "hits with a rerun's reports"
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
