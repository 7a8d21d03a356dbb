package staging

import (
	"context"
	"os"
	"slices"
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

// A fileTree is a layer or a delta as it lies on disk: directories of copies of cached files, all watched by the guard.
type fileTree struct {
	root     string
	changes  []change
	guard    *guard.Guard
	giveBack func() // its room in the cache's budget

	mu    sync.Mutex
	dirs  []watchedDirectory
	files []*inputFile

	auditing   sync.Mutex
	audited    guard.Coverage // when the tree was last known to be whole
	auditBegan time.Time      // of the last audit
}

// An inputFile is one file of a fileTree.
type inputFile struct {
	*blobs.File
	opened time.Time // no step has opened it later; guarded by fileTree.mu
}

type watchedDirectory struct {
	path    string
	changes []change
	unwatch func() // nil if it has no files
}

// writeTree fills the empty directory dir. After an error, dir may hold some of it.
func (s *Stager) writeTree(ctx context.Context, dir string, changes []change, mkdir func(string) error) (*fileTree, error) {
	keys, bytes := appendFiles(nil, changes), int64(0)
	hold, err := s.blobs.Acquire(ctx, keys)
	if err != nil {
		return nil, err
	}
	defer hold.Release()
	for _, key := range keys {
		bytes += key.Size + blockBytes
	}
	t := &fileTree{root: dir, changes: changes, guard: s.guard, giveBack: s.blobs.Lend(bytes), audited: s.guard.Coverage()}
	w := writer{fileTree: t, hold: hold, turns: s.turns, mkdir: mkdir}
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

func (t *fileTree) listener(changes []change) opens.Listener {
	return func(name []byte, own bool, by time.Time) {
		if own { // as for verifying it
			return
		}
		if c := lookUp(changes, string(name)); c != nil && c.Kind == content.KindFile {
			t.mu.Lock()
			defer t.mu.Unlock()
			c.file.opened = by
		}
	}
}

// release lets the builder remove the directories. t may be nil.
func (t *fileTree) release() {
	if t == nil {
		return
	}
	for _, dir := range t.dirs {
		if t.guard.Watch(dir.path, guard.Unused); dir.unwatch != nil {
			dir.unwatch()
		}
	}
	t.giveBack()
}

type writer struct {
	*fileTree
	hold  *blobs.Hold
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
	w.dirs = append(w.dirs, watchedDirectory{path: dir, changes: changes})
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
		copied, err := w.hold.Copy(blobs.KeyOf(c.Node), path, func() error { return turn.Yield(ctx) })
		w.mu.Lock()
		defer w.mu.Unlock()
		c.file = &inputFile{File: copied}
		w.files = append(w.files, c.file)
		return err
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
