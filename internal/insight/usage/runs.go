package usage

import (
	"cmp"
	"hash/fnv"
	"slices"

	"github.com/quarrylabs/quarry/internal/insight/timeline"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// slowestNamed is how many of a build's runs are named for their time alone.
	slowestNamed = 100
	// nameBytes bounds a step's name, and its route.
	nameBytes = 512
	// numbersPerRun is how many wire.BuildRuns has for each run that is not named.
	numbersPerRun = 4
)

// Condense returns what Ran needs of a finished build's spans. isRecorded says whether the trace has an entry.
func Condense(build *wire.Build, spans []*wire.Span, isRecorded func(step.ID) bool) *wire.BuildRuns {
	times := make([]int64, len(spans))
	for i, span := range spans {
		times[i] = runTime(build, span)
	}
	least := int64(1)
	if len(times) > slowestNamed {
		least = max(slices.Sorted(slices.Values(times))[len(times)-slowestNamed-1]+1, least)
	}
	runs := new(wire.BuildRuns)
	for i, span := range spans {
		id, timing := timeline.KeyOf(span.GetId()).Number(), span.GetTiming()
		// The microseconds that its builder reported tell a run from the others of its step.
		number, key := id^uint64(timing.GetStage())<<32^uint64(timing.GetRun()), cmp.Or(span.GetWantedAs(), id)
		if timing == nil && span.GetState() == wire.SpanFailed {
			number ^= uint64(build.GetFinished())
		}
		route, name := shorten(span.GetRoute()), shorten(span.GetName())
		if times[i] >= least || span.GetFailures() > 0 {
			runs.Named = append(runs.Named, &wire.NamedRun{
				Number: number, Key: key, Name: name, Route: route, Id: slices.Clone(span.GetId()),
				State: span.GetState(), Time: times[i], Failures: span.GetFailures(),
				Recorded: span.GetState() == wire.SpanFailed && isRecorded(wire.ToDigest(span.GetId())),
			})
		} else if span.GetState() == wire.SpanRan {
			runs.Others = append(runs.Others, number, key, hashOf(route, name), uint64(times[i]))
		}
	}
	return runs
}

func shorten(name []byte) []byte {
	if len(name) <= nameBytes {
		return name
	}
	return []byte(step.Shorten(string(name), nameBytes))
}

func hashOf(route, name []byte) uint64 {
	hash := fnv.New64a()
	for _, part := range [][]byte{route, {0}, name} {
		_, _ = hash.Write(part) // it never fails
	}
	return hash.Sum64()
}

// runTime goes by the lease where no builder has reported, as for a step that was stopped.
func runTime(build *wire.Build, span *wire.Span) int64 {
	if ran := span.GetTiming().GetRun(); ran > 0 || span.GetLeased() == 0 {
		return ran
	}
	return max(cmp.Or(span.GetEnded(), build.GetFinished()-build.GetAccepted())-span.GetLeased(), 0)
}

// Ended counts a finished build.
func (l *Log) Ended(build *wire.Build) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.summed, l.lively = append(l.summed, build.GetFinishedIndex()), true
	if wire.PartRoleOf(build.GetLabels()).First == "" { // a command of several builds counts once
		l.open.users.row(string(build.GetRequest().GetUser())).Builds++
		for _, label := range usersLabels(build.GetLabels()) {
			l.open.labels.row(label).Builds++
		}
	}
	if progress := build.GetResult().GetProgress(); !build.GetRequest().GetCheck() {
		l.open.ran, l.open.cached = l.open.ran+progress.GetRan(), l.open.cached+progress.GetCached()
	}
}

// Ran follows Ended. It counts those of the build's runs that no other build has had counted.
func (l *Log) Ran(build *wire.Build, runs *wire.BuildRuns) {
	l.mu.Lock()
	defer l.mu.Unlock()
	shared := int64(0)
	count := func(run *wire.NamedRun) {
		if !l.counted.isNew(run.GetNumber(), mostCounted) {
			if run.GetState() == wire.SpanRan {
				shared++
			}
		} else if run.Name != nil {
			l.countRun(build.GetId(), run)
		}
	}
	for _, run := range runs.GetNamed() {
		count(run)
	}
	other := &wire.NamedRun{State: wire.SpanRan}
	for numbers := range slices.Chunk(runs.GetOthers(), numbersPerRun) {
		known, _ := l.names.get(numbers[2])
		if failed, has := l.failed.get(numbers[1]); has { // perhaps under another name
			known.route, known.name = failed.GetRoute(), failed.GetName()
		}
		other.Number, other.Key, other.Time = numbers[0], numbers[1], int64(numbers[3])
		other.Route, other.Name = known.route, known.name
		count(other)
	}
	if l.lively = true; !build.GetRequest().GetCheck() {
		l.open.ran -= min(shared, build.GetResult().GetProgress().GetRan())
	}
}

func (l *Log) countRun(build string, run *wire.NamedRun) {
	passed, failures := run.GetState() == wire.SpanRan, int64(run.GetFailures())
	if passed && failures > 0 && !l.isNewRetry(run) {
		return
	}
	row, example := l.open.step(run.GetRoute(), run.GetName()), &wire.StepExample{Build: build, Id: run.GetId()}
	row.Watched = l.learn(run.GetRoute(), run.GetName(), failures > 0)
	if row.Runs, row.Failures = row.GetRuns()+failures, row.GetFailures()+failures; passed {
		row.Runs++
	}
	if run.GetTime() > 0 {
		row.Time, row.Timed = row.GetTime()+run.GetTime(), row.GetTimed()+1
	}
	if run.GetTime() > row.GetLongest() && run.Id != nil {
		row.Longest, row.LongestRun = run.GetTime(), example
	}
	if failures > 0 {
		row.LastFailure = example
	}
	earlier, hasFailed := l.failed.get(run.GetKey())
	if failures == 0 && (!hasFailed || !passed) {
		return
	}
	identity := &wire.FailedIdentity{
		Key: run.GetKey(), Name: run.GetName(), Route: run.GetRoute(),
		Failures: earlier.GetFailures() + failures, Passed: earlier.GetPassed() || passed || run.GetRecorded(),
	}
	if identity.GetPassed() {
		if row.FlakyFailed, identity.Failures = row.GetFlakyFailed()+identity.GetFailures(), 0; passed {
			row.FlakyPassed++
		}
	}
	l.remember(identity)
}

// isNewRetry takes a run that passed at a later attempt. If its timings are lost, only its entry can tell whether it
// has been counted, perhaps by an earlier leader.
func (l *Log) isNewRetry(run *wire.NamedRun) bool {
	entry := timeline.KeyOf(run.GetId()).Number()
	if earlier, _ := l.failed.get(entry); run.GetNumber() == entry {
		return !earlier.GetPassed()
	} else if entry != run.GetKey() { // a workspace step
		l.remember(&wire.FailedIdentity{Key: entry, Name: run.GetName(), Route: run.GetRoute(), Passed: true})
	}
	return true
}

func (l *Log) remember(identity *wire.FailedIdentity) {
	l.failed.put(identity.GetKey(), identity, mostRemembered)
	l.open.failed = append(l.open.failed, identity)
}
