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
	// Once says of the files of unknown origin whether the generator may write them in its first run only.
	Once map[string]bool
	// Environment stands for all the variables with which it was tried.
	Environment disk.Signature
	// Sufficient are those of them that suffice to make the user's files, or nil if such are not known. A bare name
	// stands for one that was not set.
	Sufficient Sealed
	// Variables are the same in clear. Only version 8 has them.
	Variables []string
}

// DoubtsEnvironment reports whether the user has a file that other variables than the try's may have made.
func (f Findings) DoubtsEnvironment() bool {
	for _, odd := range f.Odd {
		if !odd.Right {
			return true
		}
	}
	for _, stale := range f.Stale {
		if stale.Cause != "" {
			return true
		}
	}
	return false
}

// An Odd has what a try made.
type Odd struct {
	Made  disk.Signature // for a file, added to that of the user's
	Right bool           // a first run makes the user's file
}

// A Stale says what is wrong with a file while it has that signature.
type Stale struct {
	Signature      disk.Signature
	Cause, Message string // the Cause is "" for an edit
	Reproduced     bool   // the environment of the try is known to have made it
	Fixture        bool   // it is an edited copy of a source, such as tests write to
}

// A FirstRun is what tries of the generator without its cache have shown. The Record has only looks.
type FirstRun struct {
	Record
	// Entries are those of the cache, by name.
	Entries map[string]Entry
	// Variables are the ones that each such try gets.
	Variables Sealed
	// Environment stands for the user's variables at the last one.
	Environment disk.Signature
}

// An Entry is a value in a generator's cache.
type Entry struct {
	Signature disk.Signature
	Given     bool // a first run did not come to it, so it may be the user's
}
