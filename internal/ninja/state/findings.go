package state

import "github.com/quarrylabs/quarry/internal/ninja/disk"

// Findings are what is known of the generator beside its Record. Files go by their absolute paths. The signature of a
// manifest is that of its commands.
type Findings struct {
	// Unverified says why it cannot be tried as in a fresh build directory, or is "".
	Unverified string
	// Odd are the files that a try makes otherwise than the user's run did, although nothing has changed since.
	Odd map[string]Odd
	// Stale are the files that fail the build, unless an edge writes them again.
	Stale map[string]Stale
	// Environment stands for all the variables with which it was tried.
	Environment disk.Signature
	// Sufficient are those of them that suffice to make the user's files, or nil if such are not known.
	Sufficient Sealed
	// Variables are the same in clear. Only version 8 has them.
	Variables []string
}

// DoubtsEnvironment reports whether the user has a file that other variables than the try's may have made.
func (f Findings) DoubtsEnvironment() bool {
	for _, stale := range f.Stale {
		if stale.Cause != "" {
			return true
		}
	}
	return len(f.Odd) > 0
}

// An Odd has what a try made.
type Odd struct {
	Made disk.Signature // for a file, added to that of the user's
}

// A Stale says what is wrong with a file while it has that signature.
type Stale struct {
	Signature      disk.Signature
	Cause, Message string // the Cause is "" for an edit
	Reproduced     bool   // the environment of the try is known to have made it
	Fixture        bool   // it is an edited copy of a source, such as tests write to
}

// A FirstRun is what is still of use from the checks of release 0.9, which guessed the user's options.
type FirstRun struct {
	Variables Sealed // with which it tried the generator's first run
}
