// Package image imports the host's system directories, in place, as a Merkle tree like any other.
//
// The tree holds only what everybody may read, and no times or owners, so equal machines have equal trees.
//
// Invariant: System.ReadAt gives the bytes that the tree names, or fails. So a step that is served from a System is
// right whatever happens to the host, and the rest of the package only keeps the System recent. There is a new import
// when a tripwire on the directories hears a change, when a read fails, and when a look at all files' times finds one.
// Steps that are not served need more: see live.go.
package image

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"os"
	"sync"
	"time"
)

// The pause before a new scan doubles while changes go on, as in an upgrade.
const (
	shortestPause = 20 * time.Millisecond
	longestPause  = 2 * time.Second
)

// Once an image has lasted for changeMemory, the change that made it is no likely cause of the next.
const changeMemory = time.Minute

// Options say what to import. The zero value is right for a builder.
type Options struct {
	Paths    []string // absolute; nil means SystemPaths()
	CacheDir string   // where the hashes of files are remembered; "" means the user's cache directory

	root         string        // stands for "/" in tests
	lookInterval time.Duration // zero means defaultLookInterval
}

// A Watcher follows the system. It is safe for concurrent use.
type Watcher struct {
	mutex   sync.Mutex
	latest  *System
	problem error
	change  string
	changed chan struct{}

	verified time.Time // when all files were last read and found right, if ever
	doubt    *Doubt
}

// Watch returns once the files have been read, and follows them until ctx ends. After that no System is Unchanged.
// If the kernel has too few watches to give, that is its Problem, and it keeps trying.
func Watch(ctx context.Context, options Options) (*Watcher, error) {
	first, err := obtain(ctx, options)
	if err != nil && !errors.Is(err, errCannotWatch) {
		return nil, err
	}
	w := &Watcher{problem: err, changed: make(chan struct{})}
	if first != nil {
		w.latest = first.System
	}
	go w.follow(ctx, options, first)
	go w.keepReading(ctx, options)
	return w, nil
}

// Current returns the latest System. It is nil only while there is a Problem.
func (w *Watcher) Current() *System {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.latest
}

// Problem returns why the last try to read the files failed, or nil.
func (w *Watcher) Problem() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.problem
}

// LastChange returns the path that changed most recently, as of the last scan that a change called for, or "".
func (w *Watcher) LastChange() string {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.change
}

// Changed returns a channel that is closed when Current, its Unchanged, Problem or LastChange may have changed.
// Call it before those.
func (w *Watcher) Changed() <-chan struct{} {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.changed
}

func (w *Watcher) follow(ctx context.Context, options Options, current *snapshot) {
	for ; current != nil || ctx.Err() == nil; current = w.settle(ctx, options) {
		if current == nil {
			continue
		}
		settled := time.Now()
		current.hold(ctx, options)
		refuted := current.wire.refuted()
		if refuted {
			_ = os.Remove(options.memoPath()) // if it stays, the next read finds that
		}
		w.announce(func() {
			if refuted && current.live.shown.Load() {
				w.doubt = &Doubt{cmp.Or(w.verified, bootTime())}
			}
			if time.Since(settled) >= changeMemory {
				w.change = ""
			}
		})
		current.close() // afterwards, since giving up many watches is slow
	}
}

// settle returns the next snapshot that is right when it is finished, or nil when ctx ends.
func (w *Watcher) settle(ctx context.Context, options Options) *snapshot {
	for pause := shortestPause; ; pause = min(2*pause, longestPause) {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(pause):
		}
		switch next, err := obtain(ctx, options); {
		case err == nil:
			w.announce(func() { w.latest, w.problem, w.change = next.System, nil, next.index.Newest })
			if next.Unchanged() || next.wire.refuted() {
				return next
			}
			next.close()
		case ctx.Err() == nil:
			slog.Warn("cannot read the system image", "error", err)
			w.announce(func() { w.problem = err })
		}
	}
}

func (w *Watcher) announce(change func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	change()
	close(w.changed)
	w.changed = make(chan struct{})
}
