// Package staging puts a step's inputs on disk as the layers of an overlay.
//
// A stack is some cached layers under one private delta. The choice of cached
// layers is a guess: a mounted directory, or anything that resembles it. The
// delta is exact: the Merkle difference between what those layers show together
// and the wanted tree, with whiteouts. So a bad guess costs time, and nothing else.
//
// Inputs of up to middling size are copied instead, and the step gets no overlay. Such copies stay in
// a pool, and the next step with similar inputs pays only for the difference (copypool.go, copies.go).
// They serve again only if the step left every one untouched (scan.go).
//
// What a step sees must not tell what ran before it. So the inputs alone choose between copies and
// an overlay, which differ in how directories look and can be renamed. Either way, each path is a file of its own.
// An overlay shows the size of a directory's topmost layer, and another link count if only one layer has it.
// So a skeleton with every directory and no file lies on top of each stack. An index at its bottom settles the order of listings (order.go).
//
// After a run, what it may have read is compared with checksums (verify.go).
//
// A layer in use is never evicted. Modes are fixed if the umask is sandbox.Umask.
package staging

import (
	"container/list"
	"context"
	"errors"
	"io/fs"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrylabs/quarry/internal/builder/blobs"
	"github.com/quarrylabs/quarry/internal/builder/guard"
	"github.com/quarrylabs/quarry/internal/builder/opens"
	"github.com/quarrylabs/quarry/internal/builder/priority"
	"github.com/quarrylabs/quarry/internal/builder/trees"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/sandbox"
)

const (
	// minLayerWeight is the number of entries below which writing them costs less than a layer.
	minLayerWeight = 8
	// maxLayers bounds the layers of one stack's mounts: each slows mounting and look-ups.
	maxLayers = 24
	// These bound the inputs that are copied, since each run ends with a look at every entry and a reading
	// of every byte. Steps under an overlay share that. Changing either changes what steps see: see step.Behaviour.
	maxCopiedEntries, maxCopiedBytes = 1024, 8 << 20
	// Steps are cleaned up after their slots are free, so any number may be at it. Each that waits in the
	// kernel holds a thread, and Go ends a program that has 10,000.
	maxEvictors, maxCleaners = 4, 128
)

// A Stager is safe for concurrent use.
type Stager struct {
	dir        string
	blobs      *blobs.Cache
	guard      *guard.Guard
	opens      *opens.Watcher
	turns      *priority.Queue
	maxEntries int64
	visits     *visits         // to dir
	exactTimes bool            // every change to a copy moves its change time
	ctx        context.Context // of the layers being built
	cancel     context.CancelFunc
	background sync.WaitGroup
	serial     atomic.Uint64
	pool       copyPool
	sentinels  sentinelNames
	evictors   chan struct{} // holds a token for each
	cleaners   chan struct{} // likewise

	mu       sync.Mutex
	exact    map[content.Ref]*layer
	patched  map[content.Ref]*layer // those with a base
	similar  map[uint64][]*layer    // by each value of their sketches, oldest first
	idle     list.List              // least recently used first
	entries  int64
	workDirs []*workDir // free, longest unused first
}

// New returns a Stager that works in dir, and keeps layers of maxEntries and copies of copyBytes in all.
func New(dir string, cache *blobs.Cache, g *guard.Guard, opened *opens.Watcher, turns *priority.Queue, maxEntries, copyBytes int64) *Stager {
	s := &Stager{
		dir: dir, blobs: cache, guard: g, opens: opened, turns: turns, maxEntries: maxEntries,
		evictors: make(chan struct{}, maxEvictors), cleaners: make(chan struct{}, maxCleaners),
		exact: map[content.Ref]*layer{}, patched: map[content.Ref]*layer{}, similar: map[uint64][]*layer{},
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	blobs.SpreadChildren(dir)
	s.exactTimes = canKeepCopies(s.newPath("p"))
	if s.visits = expectVisits(dir); s.exactTimes && s.visits.visible {
		s.pool.budget = copyBytes
	}
	return s
}

// Close stops the building of layers. It leaves the directory to the caller.
func (s *Stager) Close() {
	s.cancel()
	s.background.Wait()
	s.visits.close()
	for _, b := range s.pool.workDirs {
		b.mappings.sweep()
	}
}

func (s *Stager) newPath(prefix string) string {
	return s.dir + "/" + prefix + strconv.FormatUint(s.serial.Add(1), 36)
}

// A Stage is the directories of one run.
type Stage struct {
	Layers      []string // top first
	Upper, Work string
	Lower       *trees.Tree    // what Layers show; without any, the inputs are in Upper
	Lasting     bool           // the copies in Upper are meant to serve later steps
	Recent      bool           // they have just served another, so the sandbox should still have Upper mounted
	Mounts      sandbox.Mounts // of the directories: Release waits for them

	stager    *Stager
	ctx       context.Context // has the step's priority, and never ends
	workDir   *workDir
	cached    []*layer    // top first
	skeleton  *layer      // nil if the inputs have no directory
	index     *layer      // nil if the lowest layer of each directory has all its names
	delta     *fileTree   // nil if the cached layers show the inputs exactly
	began     time.Time   // before its run
	overflows int         // of the opens, when it began
	solitude  *solitude   // nil without copies
	found     *scanResult // set once the run's processes have ended

	raisedBytes int64 // see Raise
}

// errBadGuess reports that a layer failed over files that the step may not need, or would hide the index.
var errBadGuess = errors.New("a similar layer cannot serve")

// Stage prepares inputs, and creates the directories that parents names, which
// come after their own parents. A *content.MissingError lists all missing files.
func (s *Stager) Stage(ctx context.Context, inputs *trees.Inputs, parents []string) (*Stage, error) {
	if root := inputs.Root; root.Weight > maxCopiedEntries || root.Bytes > maxCopiedBytes {
		return s.StageBelow(ctx, inputs, parents)
	}
	kept, lasting := s.pool.take(inputs.Root)
	if kept != nil {
		exposed, err := s.conceal(kept)
		stage := s.newStage(ctx, kept, lasting)
		kept.reuses++
		if stage.Recent = time.Since(kept.verified) <= trustedIdle; err == nil && !stage.Recent {
			err = stage.verifyCopies()
		}
		if err == nil && (!exposed || kept.scan().isEmpty()) && stage.copy(ctx, inputs.Root) == nil && stage.finish(parents) == nil {
			return stage, nil
		}
		stage.Release() // a fault that is not the kept copies' will recur below
	}
	return s.stageAnew(ctx, inputs, parents, lasting, true)
}

// StageBelow is Stage that copies nothing, so that the upper directory holds only parents and what the step writes.
func (s *Stager) StageBelow(ctx context.Context, inputs *trees.Inputs, parents []string) (*Stage, error) {
	return s.stageAnew(ctx, inputs, parents, false, len(inputs.Root.Entries) == 0)
}

func (s *Stager) stageAnew(ctx context.Context, inputs *trees.Inputs, parents []string, lasting, copies bool) (*Stage, error) {
	for exactly := false; ; exactly = true {
		b, err := s.takeWorkDir()
		if err == nil && copies {
			_, err = s.conceal(b)
		}
		if err != nil {
			return nil, err
		}
		stage := s.newStage(ctx, b, lasting)
		if copies {
			b.verified = time.Now()
			err = stage.copy(ctx, inputs.Root)
		} else {
			err = stage.stack(ctx, inputs, exactly)
		}
		if err == nil {
			err = stage.finish(parents)
		}
		if err == nil {
			return stage, nil
		}
		if stage.Release(); exactly || !errors.Is(err, errBadGuess) {
			return nil, err
		}
	}
}

func (s *Stager) newStage(ctx context.Context, b *workDir, lasting bool) *Stage {
	return &Stage{
		Upper: b.upper(), Work: b.work(), Lower: trees.Empty, Lasting: lasting,
		stager: s, ctx: context.WithoutCancel(ctx), workDir: b, began: time.Now(), overflows: s.opens.Overflows(),
	}
}

// stack makes the layers that show the inputs.
func (st *Stage) stack(ctx context.Context, inputs *trees.Inputs, exactly bool) error {
	s := st.stager
	parts, err := split(inputs)
	if err != nil {
		return err
	}
	if st.Lower = inputs.Root; exactly { // one of the mounts might hide the index too
		parts = []*trees.Tree{inputs.Root}
	}
	var stack []*trees.Tree
	guessed := false
	for i, part := range parts { // from the bottom up
		l := s.acquire(part, exactly, i == 0)
		guessed = guessed || l.tree.Ref != part.Ref
		if slices.ContainsFunc(st.cached, l.isPartOf) { // an overlay takes a directory only once
			s.release(l)
			continue
		}
		st.cached, stack = slices.Insert(st.cached, 0, l), slices.Insert(stack, 0, l.tree)
	}
	if skeleton := inputs.Root.Skeleton(); skeleton.Weight > 0 {
		st.skeleton = s.acquire(skeleton, true, false)
		st.Layers = append(st.Layers, st.skeleton.dir)
	}
	if err := st.workDir.prepareForLayers(); err != nil {
		return err
	}
	var missing blobs.Missing
	if changes := patch(st.Lower, stack); len(changes) > 0 {
		st.Layers = append(st.Layers, st.workDir.delta())
		if st.delta, err = s.writeTree(ctx, st.workDir.delta(), changes, st.workDir.makeDirectory); missing.Absorb(err) != nil {
			return err
		}
	}
	for _, l := range st.cached {
		if err := missing.Absorb(l.await(ctx)); err != nil {
			return err
		}
		for ; l != nil; l = l.base {
			st.Layers = append(st.Layers, l.dir)
		}
	}
	if st.skeleton != nil {
		if err := st.skeleton.await(ctx); err != nil {
			return err
		}
	}
	if guessed && missing.Err() != nil {
		return errBadGuess
	}
	if err := missing.Err(); err != nil {
		return err
	}
	return st.addIndex(ctx)
}

// finish follows the staging of the inputs.
func (st *Stage) finish(parents []string) error {
	if err := st.makeParents(parents); err != nil {
		return err
	}
	if b := st.workDir; len(b.copies.Entries) > 0 {
		st.solitude = st.stager.visits.follow(b.visits)
	}
	return st.stager.postSentinel(st.workDir)
}

// makeParents puts the outputs' parents in the upper directory, where they spare
// the overlay a copy of each.
func (st *Stage) makeParents(parents []string) error {
	dirs := []string{st.Upper}
	for _, parent := range parents {
		dir := st.Upper + "/" + parent
		if err := st.workDir.makeDirectory(dir); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
		dirs = append(dirs, dir)
	}
	for _, dir := range dirs {
		if err := blobs.Stamp(dir); err != nil {
			return err
		}
	}
	return nil
}

// CopiedBytes is about the room that the inputs take in Upper.
func (st *Stage) CopiedBytes() int64 { return room(st.workDir.copies) + st.raisedBytes }

// Release removes what the step wrote, and frees the layers.
func (st *Stage) Release() {
	s := st.stager
	st.solitude.end()
	st.Mounts.Wait()
	for _, l := range st.cached {
		s.release(l)
	}
	for _, l := range []*layer{st.skeleton, st.index} {
		if l != nil {
			s.release(l)
		}
	}
	st.delta.release()
	s.cleaners <- struct{}{}
	defer func() { <-s.cleaners }()
	if st.found == nil || st.workDir.restore(st.found) != nil {
		s.returnWorkDir(st.workDir, st.Lower != trees.Empty)
		return
	}
	for _, evicted := range s.pool.add(st.workDir) {
		s.returnWorkDir(evicted, false)
	}
}
