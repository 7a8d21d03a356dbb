package checkout

// Go initializes this package before the program's large libraries, since it imports none of them. So `quarry build
// FILE` hashes its sources while those start and the client connects. See journal/one-edit.md.
//
// Invariant: what is begun here changes no source, and serves at most the first call of Seal, for the very same file.
// A wrong guess at the arguments costs only time.

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
)

var headStart atomic.Pointer[func(context.Context, string) (*Snapshot, error)]

func init() { begin(os.Args) }

func begin(args []string) {
	if len(args) < 3 || args[1] != "build" || filepath.Base(args[0]) == "ninja" {
		return
	}
	guess, _, _ := strings.Cut(args[2], "^")
	reading, stop := context.WithCancel(context.Background())
	result := sync.OnceValues(func() (*Snapshot, error) { return read(reading, guess) })
	go func() { _, _ = result() }()
	headStart.Store(new(func(ctx context.Context, file string) (*Snapshot, error) {
		if file != guess {
			stop()
			return read(ctx, file)
		}
		defer context.AfterFunc(ctx, stop)()
		return result()
	}))
}
