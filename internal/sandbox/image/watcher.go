// Package image computes the digest of the system directories that steps see,
// and notices when they change.
//
// The digest covers names, kinds, permission bits, what those withhold from steps, owners as steps see them, link
// targets and file contents, and nothing that differs between equal machines, such as times or inodes.
//
// A snapshot is a digest and a tripwire: an inotify instance, set on each
// directory before that is read, from which nobody ever reads. The first change
// leaves it readable for ever. So "is this digest still right?" is two system
// calls with no delay, and any number of processes can share one tripwire
// without depending on one another. What it cannot hear is in links.go, remote.go, reread.go and verify.go.
package image

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
)

// The pause before a new scan doubles while changes go on, as in an upgrade.
const (
	shortestPause = 20 * time.Millisecond
	longestPause  = 2 * time.Second
)

// Once an image has lasted for changeMemory, the change that made it is no likely cause of the next.
const changeMemory = time.Minute

// Options say what to watch. The zero value is right for a builder.
type Options struct {
	Paths    []string // absolute; nil means SystemPaths()
	CacheDir string   // where the hashes of files are remembered; "" means the user's cache directory
}

// A Watcher follows the image. It is safe for concurrent use.
type Watcher struct {
	options       Options
	investigating sync.Mutex // taken before mutex

	mutex   sync.Mutex
	latest  *snapshot
	problem error
	change  string
	changed chan struct{}

	began    time.Time
	verified time.Time // when all files were last read and found right, if ever
	doubt    *Doubt

	checksums *checksums // nil until Verify needs them
}

// A Version is the image at one moment. Take one before a step starts.
type Version struct {
	Digest   content.Digest
	wire     *tripwire
	unlisted string
}

// Unlisted returns the directories that this user may enter and not list. Digest takes them for closed, so steps must find them so.
func (m Version) Unlisted() []string {
	return strings.FieldsFunc(m.unlisted, func(r rune) bool { return r == 0 })
}

// Unchanged reports whether the files have been those of Digest ever since the
// version was taken. A change that was undone still counts. It costs a few system calls, and a look at each file that is remote, or has neither a watch nor an ear.
func (m Version) Unchanged() bool { return m.wire != nil && m.wire.intactSince(time.Now()) }

// Settled is Unchanged without the look at files that have no watch. It will do before a step, since Unchanged follows.
func (m Version) Settled() bool { return m.wire != nil && m.wire.intact() }

// Watch returns once the files have been read, and follows them until ctx ends.
// After that the image is never settled. If the kernel has too few watches to give, that is its Problem, and it keeps trying.
func Watch(ctx context.Context, options Options) (*Watcher, error) {
	if options.Paths == nil {
		options.Paths = SystemPaths()
	}
	first, err := obtain(ctx, options)
	if errors.Is(err, errCannotWatch) {
		first = &snapshot{}
	} else if err != nil {
		return nil, err
	}
	w := &Watcher{options: options, latest: first, problem: err, changed: make(chan struct{}), began: time.Now()}
	go w.follow(ctx, options, first)
	go w.keepRereading(ctx, options)
	return w, nil
}

// Current returns the latest digest, and whether it is settled: no change is known.
func (w *Watcher) Current() (content.Digest, bool) {
	version := w.Version()
	return version.Digest, version.Settled()
}

// Version returns the latest image. If that is not settled, the version's Unchanged is false already.
func (w *Watcher) Version() Version {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return Version{w.latest.digest, w.latest.wire, w.latest.unlisted}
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

// Changed returns a channel that is closed when the answer of Current, Problem or LastChange may have changed. Call it before Current.
func (w *Watcher) Changed() <-chan struct{} {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.changed
}

func (w *Watcher) follow(ctx context.Context, options Options, current *snapshot) {
	for current != nil {
		if current.wire != nil {
			if !current.wire.covered() {
				slog.Warn("the system files have no watches, so each step waits for a look at all of them, unless fanotify may mark their file systems", "raise", "fs.inotify.max_user_watches")
			}
			settled := time.Now()
			current.hold(ctx)
			w.mutex.Lock()
			if current.wire.refuted() {
				w.doubt = &Doubt{cmp.Or(w.verified, bootTime())}
			}
			if time.Since(settled) >= changeMemory {
				w.change = ""
			}
			w.mutex.Unlock()
			w.announce(current, nil)
			current.close() // afterwards, since giving up many watches is slow
		}
		if current = w.settle(ctx, options, current); current != nil {
			w.announce(current, nil)
		}
	}
}

// settle returns the next snapshot that is right when it is finished, or nil when ctx ends.
func (w *Watcher) settle(ctx context.Context, options Options, last *snapshot) *snapshot {
	for pause := shortestPause; ; pause = min(2*pause, longestPause) {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(pause):
		}
		next, err := obtain(ctx, options)
		if err == nil {
			w.mutex.Lock()
			w.change = next.newest
			w.mutex.Unlock()
		}
		switch {
		case err == nil && next.wire.intact():
			return next
		case err == nil:
			w.announce(last, nil) // so that LastChange is heard of, though the image may never settle
			next.close()
		case ctx.Err() == nil:
			slog.Warn("cannot read the system image", "error", err)
			w.announce(last, err)
		}
	}
}

func (w *Watcher) announce(latest *snapshot, problem error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	close(w.changed)
	w.latest, w.problem, w.changed, w.checksums = latest, problem, make(chan struct{}), nil
}
