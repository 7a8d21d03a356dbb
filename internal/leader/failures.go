package leader

import (
	"slices"

	"github.com/quarrylabs/quarry/internal/evaluator/graph"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/step"
)

// This file keeps the failures of a build's steps. Each new evaluator gets them, or a step might run again, or be a hit
// after its client has heard that it failed.

// maxKeptFailureBytes bounds the messages of a build that the leader ends, or its result could be too large.
const maxKeptFailureBytes = 16 << 20

type failures struct {
	answers  []*step.Answer   // only appended to
	known    map[step.ID]bool // the steps of those answers
	observed message.Observations
}

func (f *failures) add(answers ...*step.Answer) {
	for _, answer := range answers {
		if f.known == nil {
			f.known = map[step.ID]bool{}
		}
		if !f.known[answer.ID] {
			f.known[answer.ID], f.answers = true, append(f.answers, f.observed.Trim(answer))
		}
	}
}

// Failures returns the answers by which a build's steps have failed so far. They may be read off the loop.
// The ledger has any that were lost with an owner.
func (l *Leader) Failures(b *Build) []*step.Answer {
	record, _ := l.config.Ledger.Build(b.Record.GetId()) // that of an unfinished build is in memory
	b.failures.add(message.ToldFailures{}.Of(record)...)
	return slices.Clip(b.failures.answers)
}

// ListFailures returns as many of the failures as a result may have, without what only an evaluator knows.
func ListFailures(answers []*step.Answer) (listed []*step.Failure) {
	bytes := 0
	for _, answer := range answers {
		failure := *answer.Failure // other builds may share it
		failure.ID, failure.Chain, failure.Observed = answer.ID, nil, nil
		failure.Message = step.Shorten(failure.Message, graph.MaxFailureText)
		if bytes += len(failure.Message); bytes > maxKeptFailureBytes || len(listed)+1 >= graph.MaxFailures {
			break
		}
		listed = append(listed, &failure)
	}
	return listed
}
