package checkout

// Go initializes this package before the program's large libraries, since it imports none of them. So `quarry build
// FILE` hashes its sources while those start and the client connects. See journal/one-edit.md.
//
// Invariant: what is begun here changes no source, and serves at most the first call of Seal, for the very same file.
// A wrong guess at the arguments costs only time.

import (
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
)

var headStart atomic.Pointer[reading]

func init() { begin(os.Args) }

func begin(args []string) {
	if len(args) < 3 || args[1] != "build" || filepath.Base(args[0]) == "ninja" {
		return
	}
	guess, _, _ := strings.Cut(args[2], "^")
	r := newReading(guess, nil)
	go func() { _, _ = r.result() }()
	headStart.Store(r)
}

// takeHeadStart returns nil unless the reading of that file has begun.
func takeHeadStart(file string) *reading {
	r := headStart.Swap(nil)
	if r != nil && r.file != file {
		r.stop()
		return nil
	}
	return r
}
