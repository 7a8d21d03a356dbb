package staging

import (
	"context"
	"os"
	"slices"
	"sort"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrylabs/quarry/internal/builder/blobs"
	"github.com/quarrylabs/quarry/internal/builder/guard"
	"github.com/quarrylabs/quarry/internal/builder/opens"
	"github.com/quarrylabs/quarry/internal/builder/priority"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/sandbox"
)

const (
	directoryMode = 0o755
	// parallelWriters is how many directories of one layer are filled at once.
	parallelWriters = 16
	// parallelEntries is the size from which a directory is worth a goroutine.
	parallelEntries = 8
)

// A linkTree is a layer or a delta as it lies on disk: directories of links to cached files, all watched by the guard.
type linkTree struct {
	root    string
	changes []change
	hold    *blobs.Hold
	guard   *guard.Guard

	mu         sync.Mutex
	dirs       []linkedDirectory
	unverified map[blobs.Key]access // the files that steps have opened or closed since they were last verified

	auditing   sync.Mutex
	audited    guard.Coverage // when the tree was last known to be whole
	auditBegan time.Time      // of the last audit
}

// An access is the latest that has been heard of a file.
type access struct {
	closed bool
	by     time.Time
}

type linkedDirectory struct {
	path    string
	changes []change
	unwatch func() // nil if it has no files
}

// writeLinks fills the empty directory dir. After an error, dir may hold some of it.
func (s *Stager) writeLinks(ctx context.Context, dir string, changes []change, mkdir func(string) error) (*linkTree, error) {
	hold, err := s.blobs.Acquire(ctx, appendFiles(nil, changes))
	if err != nil {
		return nil, err
	}
	t := &linkTree{root: dir, changes: changes, hold: hold, guard: s.guard, unverified: map[blobs.Key]access{}, audited: s.guard.Coverage()}
	w := writer{linkTree: t, turns: s.turns, mkdir: mkdir}
	w.group.SetLimit(min(parallelWriters, priority.Processors-1))
	turn := s.turns.Take(ctx)
	err = w.fill(ctx, turn, dir, changes)
	turn.End()
	if others := w.group.Wait(); err == nil {
		err = others
	}
	if err != nil {
		t.release()
		return nil, err
	}
	turn = s.turns.Take(ctx)
	defer turn.End()
	for i, dir := range t.dirs {
		_ = turn.Yield(ctx) // what is left is quick
		s.guard.Watch(dir.path, guard.Frozen)
		if slices.ContainsFunc(dir.changes, func(c change) bool { return c.Kind == content.KindFile }) {
			t.dirs[i].unwatch = s.opens.Watch(dir.path, t.listener(dir.changes))
		}
	}
	return t, nil
}

func (t *linkTree) listener(changes []change) opens.Listener {
	return func(name []byte, closed bool, by time.Time) {
		// Changes are sorted by name, but for the whiteouts, which come last.
		at := sort.Search(len(changes), func(i int) bool { return changes[i].Kind == 0 || changes[i].Name >= string(name) })
		if at < len(changes) && changes[at].Kind == content.KindFile {
			t.mu.Lock()
			defer t.mu.Unlock()
			t.unverified[blobs.KeyOf(changes[at].Node)] = access{closed, by}
		}
	}
}

// release lets the builder remove the directories, and the cache evict the files. t may be nil.
func (t *linkTree) release() {
	if t == nil {
		return
	}
	for _, dir := range t.dirs {
		if t.guard.Watch(dir.path, guard.Unused); dir.unwatch != nil {
			dir.unwatch()
		}
	}
	t.hold.Release()
}

type writer struct {
	*linkTree
	turns *priority.Queue
	mkdir func(string) error
	group errgroup.Group
}

func (w *writer) fill(ctx context.Context, turn *priority.Turn, dir string, changes []change) error {
	// Directories come before the watch, which would take their renaming for damage.
	for i := range changes {
		if changes[i].Kind == content.KindDirectory {
			if err := w.mkdir(dir + "/" + changes[i].Name); err != nil {
				return err
			}
		}
	}
	w.guard.Watch(dir, guard.Growing)
	w.mu.Lock()
	w.dirs = append(w.dirs, linkedDirectory{path: dir, changes: changes})
	w.mu.Unlock()
	for i := range changes {
		if err := turn.Yield(ctx); err != nil {
			return err
		}
		if err := w.write(ctx, turn, dir+"/"+changes[i].Name, &changes[i]); err != nil {
			return err
		}
	}
	return nil
}

func (w *writer) write(ctx context.Context, turn *priority.Turn, path string, c *change) error {
	switch c.Kind {
	case content.KindFile:
		return w.hold.Link(blobs.KeyOf(c.Node), path)
	case content.KindLink:
		return writeLink(c.Target, path)
	case content.KindDirectory:
		finish := func(turn *priority.Turn) error {
			if err := w.fill(ctx, turn, path, c.below); err != nil {
				return err
			}
			return blobs.Stamp(path)
		}
		aside := func() error {
			turn := w.turns.Take(ctx)
			defer turn.End()
			return finish(turn)
		}
		if len(c.below) >= parallelEntries && w.group.TryGo(aside) {
			return nil
		}
		return finish(turn)
	}
	return sandbox.Whiteout(path)
}

func writeLink(target, path string) error {
	if err := os.Symlink(target, path); err != nil {
		return err
	}
	return blobs.Stamp(path)
}
