// Package verdict decides what becomes of one edge. It is a pure function of a few facts.
//
// Invariants, which the tests check for all facts:
//
//   - A command runs on the user's disk only if ninja would run it, or the user has asked for that with --redo.
//   - An edge in doubt is kept only after a try that gave equal outputs.
//   - Outputs are swapped in only from a try that succeeded, and only where nothing stands in the way.
//   - An edge that has seen a file change is never merely unverified.
package verdict

// A Doubt is a reason to think that an edge's outputs are not those of a clean build. A greater one is graver.
type Doubt uint8

// The doubts.
const (
	None Doubt = iota
	// Slight: it has no record, its surroundings or only a file's time have changed, or it met old files of its own.
	Slight
	// Leftover: it uses a file of a later edge.
	Leftover
	// Changed: a file of the user's that it saw has changed, an output has been edited, or it uses the file of an
	// edge that is gone.
	Changed
)

// A Trial is what came of running an edge without the old files, away from the user's disk.
type Trial uint8

// The trials.
const (
	NotYet Trial = iota
	Equal
	Different
	Failed
	// Impossible: it needs more than a view gives, or what it made there says nothing about a clean build.
	Impossible
)

// Facts are all that a verdict depends on.
type Facts struct {
	Due    bool // ninja would run it now
	Action bool // it is one such as "install" or "test", which makes no output
	Shared bool // it may go to the cluster
	Plain  bool // observing cannot change what it does
	Redo   bool // the user wants it run if it is stale, and it has not just run
	Doubt  Doubt
	Trial  Trial

	// These are about the files that are Different.
	Swappable   bool // they are unedited and in the build directory, and no later edge stands in the way
	OnlySources bool // they are undeclared and among the sources, where a fresh build directory would find them too
}

// A Verdict is the next thing to do about an edge.
type Verdict uint8

// The verdicts. After Send, Try and Run there are new facts, and so another verdict.
const (
	Keep       Verdict = iota + 1 // its outputs are right
	Send                          // run it on the cluster
	Try                           // run it in a view
	Run                           // run it on the user's disk
	Swap                          // exchange its outputs for those of the try
	Unverified                    // go on, and list it
	Stale                         // fail the build
)

// Of returns the verdict.
func Of(f Facts) Verdict {
	switch {
	case f.Action && f.Due:
		return Run
	case f.Action:
		return Keep
	case f.Trial == NotYet:
		return beforeTrial(f)
	case f.Due:
		return Run
	}
	verdict := afterTrial(f)
	if verdict == Stale && f.Redo {
		return Run
	}
	return verdict
}

func beforeTrial(f Facts) Verdict {
	switch {
	case f.Doubt == None && (!f.Due || f.Shared):
		return Keep
	case f.Shared:
		return Send
	case f.Due && (f.Plain || f.Doubt == None):
		return Run
	}
	return Try // for an edge that is due, this gives the record that its run cannot
}

func afterTrial(f Facts) Verdict {
	switch {
	case f.Trial == Equal:
		return Keep
	case f.Trial == Different && f.Swappable:
		return Swap
	case f.Doubt == Changed, f.Trial == Different && !f.OnlySources, f.Trial == Failed && f.Doubt == Leftover:
		return Stale
	}
	return Unverified
}
