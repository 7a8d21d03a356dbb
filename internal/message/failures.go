package message

import (
	"github.com/quarrylabs/quarry/internal/evaluator/graph"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// ToldFailures turns the failures that the ledger has kept for builds back into answers. Builds that share a failure
// there share its answer.
type ToldFailures map[*wire.Failure]*step.Answer

// Of returns the answers by which a build's steps have failed, as far as its record knows.
func (shared ToldFailures) Of(record *wire.Build) (answers []*step.Answer) {
	if record.GetRequest().GetCheck() {
		for _, difference := range record.GetDifferences() {
			failure := difference.Failure()
			answers = append(answers, &step.Answer{ID: failure.ID, Failure: failure})
		}
	}
	for _, told := range record.GetToldFailures() {
		if shared[told] == nil {
			shared[told] = &step.Answer{ID: wire.ToDigest(told.GetId()), Failure: wire.ToFailure(told)}
		}
		answers = append(answers, shared[told])
	}
	return answers
}

// Observations counts the bytes of what the failed steps of one build had observed.
type Observations int

// Trim takes its observations from a failure that the build would list without them. Other builds may share the answer,
// so that stays as it is.
func (bytes *Observations) Trim(answer *step.Answer) *step.Answer {
	if *bytes += Observations(len(answer.Failure.Observed)); *bytes <= graph.MaxObservedBytes {
		return answer
	}
	trimmed, failure := *answer, *answer.Failure
	trimmed.Failure, failure.Observed = &failure, nil
	return &trimmed
}
