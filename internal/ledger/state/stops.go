package state

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// While a build waits for a step, the step's row counts its runs that came to nothing, and names the logs of its failed
// attempts. From there those go to what lasts: the step's entry, its failure, or the record of a build that ends first.

// attemptsLinger is how long a row's attempts outlast its counts, so that a build can be wound up through a failover.
const attemptsLinger = 5 * time.Minute

// noteStop takes the step's counts, with at most the attempt that has just failed.
func (a *application) noteStop(stop *wire.StepStopped) Outcome {
	id, latest := string(stop.GetId()), stop.GetFailedAttempts()
	dropped := stop.GetTimes() == 0 && stop.GetFailedRuns() == 0 && stop.GetHandBacks() == 0
	attempts := a.stops[id].GetFailedAttempts()
	if len(latest) > 0 {
		attempts = slices.Concat(attemptsUpTo(attempts, int(latest[0].GetNumber())-1), latest)
	} else if !dropped {
		attempts = attemptsUpTo(attempts, int(stop.GetFailedRuns()))
	}
	if dropped && len(attempts) == 0 {
		return remove(a, disk.PrefixStops, a.stops, id)
	}
	row := proto.CloneOf(stop)
	if row.FailedAttempts = attempts; dropped {
		row.KeptUntil, row.DroppedIndex = a.Calendar().GetAge()+attemptsLinger.Microseconds(), a.facts
	}
	return put(a, disk.PrefixStops, a.stops, id, row)
}

func attemptsUpTo(attempts []*wire.FailedAttempt, number int) []*wire.FailedAttempt {
	later := func(attempt *wire.FailedAttempt) bool { return int(attempt.GetNumber()) > number }
	return slices.DeleteFunc(slices.Clone(attempts), later)
}

func isDropped(row *wire.StepStopped) bool { return row.GetDroppedIndex() > 0 }

func (a *application) dropLingering() {
	for _, row := range sortedValues(a.stops) {
		if isDropped(row) && row.GetKeptUntil() < a.Calendar().GetAge() {
			remove(a, disk.PrefixStops, a.stops, string(row.GetId()))
		}
	}
}

// Stops returns the steps that have been stopped, have failed or were handed back, and that builds may still wait for.
func (s *State) Stops() []*wire.StepStopped {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.DeleteFunc(sortedValues(s.stops), isDropped)
}

func (s *State) stopOf(id step.ID) *wire.StepStopped {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.stops[string(id[:])]
}

// attemptsBefore returns the attempts of a step that came before the run which has just ended.
func (s *State) attemptsBefore(id step.ID, failedRuns int) []*wire.FailedAttempt {
	if failedRuns == 0 {
		return nil
	}
	return attemptsUpTo(s.stopOf(id).GetFailedAttempts(), failedRuns)
}

// FailedAttemptsOf returns those that came before a failure that an unfinished build has had.
func (s *State) FailedAttemptsOf(build *wire.Build, failure *wire.Failure) []*wire.FailedAttempt {
	id, runs := wire.ToDigest(failure.GetId()), failure.GetFailedRuns()
	if row := s.stopOf(id); runs == 0 {
		// The farm has ended the step, and such a failure counts no runs.
		waited := build != nil && (!isDropped(row) || row.GetDroppedIndex() > build.GetAcceptedIndex())
		if waited && !step.FailureName(failure.GetName()).IsOfARun() {
			return row.GetFailedAttempts()
		}
		return nil
	}
	for _, told := range build.GetToldFailures() {
		if wire.ToDigest(told.GetId()) == id && told.GetFailedRuns() == runs {
			return told.GetFailedAttempts()
		}
	}
	return s.attemptsBefore(id, int(runs))
}

// withAttempts returns a failure, or a copy that names its failed attempts. build may be nil.
func (s *State) withAttempts(build *wire.Build, failure *wire.Failure) *wire.Failure {
	if attempts := s.FailedAttemptsOf(build, failure); len(attempts) > len(failure.GetFailedAttempts()) {
		failure = proto.CloneOf(failure)
		failure.FailedAttempts = attempts
	}
	return failure
}

// mayAwait reports whether a row still has its counts, or had them when a build ended.
func mayAwait(build *wire.Build, row *wire.StepStopped) bool {
	return !isDropped(row) || build.GetResult() != nil && row.GetDroppedIndex() > build.GetFinishedIndex()
}

// AttemptsSoFar returns the failed attempts of a step that a build waits for, or did when it lately ended.
func (s *State) AttemptsSoFar(build *wire.Build, id step.ID) []*wire.FailedAttempt {
	if row := s.stopOf(id); mayAwait(build, row) {
		return row.GetFailedAttempts()
	}
	return nil
}

// HasAttemptsSoFar reports whether AttemptsSoFar has any for a finished build, if it is asked about all steps.
func (s *State) HasAttemptsSoFar(build *wire.Build) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, row := range s.stops {
		if len(row.GetFailedAttempts()) > 0 && mayAwait(build, row) {
			return true
		}
	}
	return false
}
