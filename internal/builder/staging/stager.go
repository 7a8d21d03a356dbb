// Package staging puts a step's inputs on disk as the layers of an overlay.
//
// A stack is some cached layers under one private delta. The choice of cached
// layers is a guess: a mounted directory, or anything that resembles it. The
// delta is exact: the Merkle difference between what those layers show together
// and the wanted tree, with whiteouts. So a bad guess costs time, and nothing else.
//
// Layers hold hard links to cached files, which the overlay never writes. A layer
// in use is never evicted. Modes are fixed if the umask is sandbox.Umask.
package staging

import (
	"container/list"
	"context"
	"errors"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/builder/blobs"
	"github.com/quarrylabs/quarry/internal/builder/guard"
	"github.com/quarrylabs/quarry/internal/builder/trees"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/sandbox"
)

const (
	// minLayerWeight is the number of entries below which linking them costs less than a layer.
	minLayerWeight = 8
	// maxLayers bounds the cached layers of one stack: each slows mounting and look-ups.
	maxLayers = 24
	// idleBerths is how many berths take turns, so that each frees few inodes a second.
	idleBerths = 48
)

// A Stager is safe for concurrent use.
type Stager struct {
	dir        string
	blobs      *blobs.Cache
	guard      *guard.Guard
	maxEntries int64
	ctx        context.Context // of the layers being built
	cancel     context.CancelFunc
	background sync.WaitGroup
	serial     atomic.Uint64

	mu      sync.Mutex
	exact   map[content.Ref]*layer
	similar map[uint64][]*layer // by each value of their sketches, oldest first
	idle    list.List           // least recently used first
	entries int64
	berths  []string // directories that steps have used and emptied
}

// New returns a Stager that works in dir, and keeps layers of maxEntries in all.
func New(dir string, cache *blobs.Cache, g *guard.Guard, maxEntries int64) *Stager {
	s := &Stager{dir: dir, blobs: cache, guard: g, maxEntries: maxEntries, exact: map[content.Ref]*layer{}, similar: map[uint64][]*layer{}}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	spreadChildren(dir)
	return s
}

// spreadChildren asks ext4 to put dir's subdirectories in different block groups.
// Without a journal, it searches past every inode of the group that was freed in
// the last seconds each time that it creates one. Other file systems refuse the hint.
func spreadChildren(dir string) {
	const topDirectory = 0x20000 // FS_TOPDIR_FL
	fd, err := unix.Open(dir, unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return
	}
	if flags, err := unix.IoctlGetUint32(fd, unix.FS_IOC_GETFLAGS); err == nil {
		_ = unix.IoctlSetPointerInt(fd, unix.FS_IOC_SETFLAGS, int(flags|topDirectory))
	}
	_ = unix.Close(fd)
}

// Close stops the building of layers. It leaves the directory to the caller.
func (s *Stager) Close() {
	s.cancel()
	s.background.Wait()
}

func (s *Stager) newPath(prefix string) string {
	return s.dir + "/" + prefix + strconv.FormatUint(s.serial.Add(1), 36)
}

// A Stage is the directories of one run.
type Stage struct {
	Layers      []string // top first
	Upper, Work string

	stager  *Stager
	berth   string
	cached  []*layer
	changes []change // the delta
	dirs    watched  // of the delta
}

// errBadGuess reports that a layer failed over files that the step may not need.
var errBadGuess = errors.New("a similar layer could not be built")

// Stage prepares inputs, and creates the directories that parents names, which
// come after their own parents. A *content.MissingError lists all missing files.
func (s *Stager) Stage(ctx context.Context, inputs *trees.Inputs, parents []string) (*Stage, error) {
	parts, err := split(inputs)
	if err != nil {
		return nil, err
	}
	for exactly := false; ; exactly = true {
		stage := &Stage{stager: s}
		err := stage.fill(ctx, inputs.Root, parts, exactly)
		if err == nil {
			err = stage.makeUpper(parents)
		}
		if err == nil {
			return stage, nil
		}
		if stage.Release(); !errors.Is(err, errBadGuess) {
			return nil, err
		}
	}
}

func (st *Stage) fill(ctx context.Context, root *trees.Tree, parts []*trees.Tree, exactly bool) error {
	s := st.stager
	var stack []*trees.Tree
	guessed := false
	for _, part := range parts {
		l := s.acquire(part, exactly)
		guessed = guessed || l.tree.Ref != part.Ref
		if slices.Contains(st.cached, l) { // an overlay takes a directory only once
			s.release(l)
			continue
		}
		st.cached, stack = append(st.cached, l), append(stack, l.tree)
	}
	if err := st.takeBerth(); err != nil {
		return err
	}
	var missing blobs.Missing
	if st.changes = patch(root, stack); len(st.changes) > 0 {
		st.Layers = append(st.Layers, st.delta())
		hold, dirs, err := s.writeLayer(ctx, st.delta(), st.changes)
		if st.dirs = dirs; err == nil {
			hold.Release()
		} else if missing.Absorb(err) != nil {
			return err
		}
	}
	for _, l := range st.cached {
		select {
		case <-l.ready:
		case <-ctx.Done():
			return ctx.Err()
		}
		if err := missing.Absorb(l.err); err != nil {
			return err
		}
		st.Layers = append(st.Layers, l.dir)
	}
	if guessed && missing.Err() != nil {
		return errBadGuess
	}
	return missing.Err()
}

func (st *Stage) delta() string { return st.berth + "/d" }

// takeBerth reuses directories, since making and removing one is among the
// dearest things that a trivial step does.
func (st *Stage) takeBerth() error {
	s := st.stager
	s.mu.Lock()
	if len(s.berths) >= idleBerths {
		st.berth, s.berths = s.berths[0], s.berths[1:]
	}
	s.mu.Unlock()
	fresh := st.berth == ""
	if fresh {
		st.berth = s.newPath("b")
	}
	st.Upper, st.Work = st.berth+"/u", st.berth+"/w"
	if !fresh {
		return nil
	}
	return errors.Join(os.Mkdir(st.berth, directoryMode), os.Mkdir(st.delta(), directoryMode), os.Mkdir(st.Work, directoryMode))
}

// makeUpper puts the outputs' parents in the upper directory, where they spare
// the overlay a copy of each.
func (st *Stage) makeUpper(parents []string) error {
	dirs := []string{st.Upper}
	for _, parent := range parents {
		dirs = append(dirs, st.Upper+"/"+parent)
	}
	for _, dir := range dirs {
		if err := os.Mkdir(dir, directoryMode); err != nil {
			return err
		}
	}
	for _, dir := range dirs {
		if err := blobs.Stamp(dir); err != nil {
			return err
		}
	}
	return nil
}

// Release removes what the step wrote, and frees the layers.
func (st *Stage) Release() {
	s := st.stager
	for _, l := range st.cached {
		s.release(l)
	}
	if st.berth == "" {
		return
	}
	st.dirs.thaw(s.guard)
	err := errors.Join(sandbox.RemoveAll(st.Upper), empty(st.Work), empty(st.delta()))
	if err != nil {
		_ = sandbox.RemoveAll(st.berth) // whatever stays goes with the Stager's directory
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.berths = append(s.berths, st.berth)
}

func empty(dir string) error {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		err = errors.Join(err, sandbox.RemoveAll(dir+"/"+entry.Name()))
	}
	return err
}
