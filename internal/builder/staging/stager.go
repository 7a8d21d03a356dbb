// Package staging gives a run its files: the inputs, the root, and a directory to write to.
//
// None has a path on the machine, so nothing but the step can change them. Small inputs are copied into the directory
// that the step writes to, which is in memory. Larger ones, and the root, are read-only views below an overlay.
//
// What a step sees must not tell what ran before it. Copies and an overlay differ in how directories look and can be
// renamed, so the inputs alone choose between them.
package staging

import (
	"cmp"
	"context"
	"errors"
	"path"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/builder/blobs"
	"github.com/quarrylabs/quarry/internal/builder/priority"
	"github.com/quarrylabs/quarry/internal/builder/trees"
	"github.com/quarrylabs/quarry/internal/builder/views"
	"github.com/quarrylabs/quarry/internal/sandbox"
	"github.com/quarrylabs/quarry/internal/sandbox/volume"
	"github.com/quarrylabs/quarry/internal/step"
)

// MostCopied bounds the inputs that are copied, which steps can tell. See journal/builder-cost.md.
// An overlay costs about as much as a dozen copies. But an unguarded one can make a step run twice.
func (s *Stager) MostCopied() (entries, bytes int64) {
	if s.Guarded {
		return 16, 256 << 10
	}
	return 1024, 8 << 20
}

// errNoFuse refuses a step whose files would have to lie in a plain directory, where other programs could change them.
var errNoFuse = errors.New("it takes /dev/fuse")

// A Config describes a Stager.
type Config struct {
	Sandbox *sandbox.Sandbox
	Views   *views.Server // nil without FUSE
	Blobs   *blobs.Cache
	Turns   *priority.Queue
	Guarded bool
	// NoOverlay has all inputs copied, for a Sandbox that can give a run no Lower.
	NoOverlay bool
}

// A Stager is safe for concurrent use.
type Stager struct {
	Config
	inputs, roots *shelf // nil with FUSE. They are two, so that no run waits for room that it holds itself.
}

// A Request describes the files of one run.
type Request struct {
	Inputs  *trees.Tree
	Parents []string // directories to make, each after its own parent

	Root *trees.Tree // nil, which needs a builder without FUSE, is the machine's own system
	Host views.Host  // has those of Root's files that the cache does not

	Overlay bool        // even small inputs lie below one, so that Upper holds only Parents and what the step writes
	Raised  *trees.Tree // if set, the part of the inputs below an overlay that is copied to Upper too
	OnDisk  bool        // Upper is not in memory
}

// New returns a Stager.
func New(config Config) *Stager {
	s := &Stager{Config: config}
	if config.Views == nil {
		write := func(ctx context.Context, want, old copied) error { return s.copy(ctx, want, old, -1, -1, nil) }
		dir, largest := config.Sandbox.Shelf(), config.Sandbox.Limits().MemoryBytes
		s.inputs = &shelf{prefix: dir + "/inputs-", budget: s.mostInMemory(), largest: largest, write: write}
		s.roots = &shelf{prefix: dir + "/root-", budget: s.mostInMemory(), largest: largest, write: write}
	}
	return s
}

// mostInMemory bounds the copies that one tmpfs is given.
func (s *Stager) mostInMemory() int64 { return s.Sandbox.Limits().MemoryBytes / 4 }

// A Stage is the files of one run.
type Stage struct {
	Space *sandbox.Space
	Upper string      // where the builder finds what the step wrote
	Lower *trees.Tree // what shows through Upper: the inputs, unless they were copied into it

	lower, root sandbox.Dir
	views       []*views.View
	releases    []func()
	abort       context.CancelCauseFunc
	ctx         context.Context
}

// Stage prepares a run. A *content.MissingError, here or from Run, names missing files.
// ctx must last until the step has ended.
func (s *Stager) Stage(ctx context.Context, r Request) (*Stage, error) {
	st := &Stage{Lower: trees.Empty}
	st.ctx, st.abort = context.WithCancelCause(ctx)
	if err := s.fill(st, r); err != nil {
		st.Release()
		return nil, err
	}
	return st, nil
}

func (s *Stager) fill(st *Stage, r Request) (err error) {
	if r.Root != nil {
		serve := func() (*views.View, error) { return s.Views.Root(st.ctx, r.Root, r.Host) }
		if st.root, err = st.show(r.Root, s.roots, serve); err != nil {
			return err
		}
	}
	copies := r.Inputs
	mostEntries, mostBytes := s.MostCopied()
	large := r.Inputs.Weight > mostEntries || r.Inputs.Bytes > mostBytes
	if !s.NoOverlay && (large || r.Overlay && r.Inputs.Weight > 0) {
		serve := func() (*views.View, error) { return s.Views.Inputs(st.ctx, r.Inputs) }
		if st.lower, err = st.show(r.Inputs, s.inputs, serve); err != nil {
			return err
		}
		st.Lower, copies = r.Inputs, cmp.Or(r.Raised, trees.Empty)
	}
	newSpace := s.Sandbox.NewSpace
	if st.lower == (sandbox.Dir{}) {
		newSpace = s.Sandbox.NewPlainSpace
	}
	if s.Views == nil && (r.OnDisk || room(copies) > s.Sandbox.Limits().MemoryBytes) {
		err = errNoFuse
	} else {
		st.Space, err = newSpace(r.OnDisk || s.Views != nil && large && room(copies) > s.mostInMemory())
	}
	if errors.Is(err, volume.ErrUnsupported) || errors.Is(err, errNoFuse) {
		return step.Fail(step.LimitExceeded,
			"the step's files passed its limit of %d MiB of memory, and its builder cannot keep them on disk: %v",
			s.Sandbox.Limits().MemoryBytes>>20, err)
	} else if err != nil {
		return err
	}
	st.Upper = st.Space.Upper()
	uid, gid := st.Space.Owner()
	return s.copy(st.ctx, copied{st.Upper, copies}, copied{tree: trees.Empty}, uid, gid, r.Parents)
}

// show takes a tree from the shelf, if there is one.
func (st *Stage) show(tree *trees.Tree, from *shelf, serve func() (*views.View, error)) (sandbox.Dir, error) {
	if from != nil {
		dir, release, err := from.open(st.ctx, tree)
		if err == nil {
			st.releases = append(st.releases, release)
		}
		return sandbox.Dir{Shelf: true, Name: path.Base(dir)}, err
	}
	view, err := serve()
	if err != nil {
		return sandbox.Dir{}, err
	}
	st.views, st.releases = append(st.views, view), append(st.releases, view.Release)
	return sandbox.Dir{Name: view.Name()}, view.Await()
}

func (s *Stager) copy(ctx context.Context, want, old copied, uid, gid int, parents []string) error {
	hold, err := s.Blobs.Acquire(ctx, appendNew(nil, want.tree, old.tree))
	if err != nil {
		return err
	}
	defer hold.Release()
	w := writer{blobs: s.Blobs, turn: s.Turns.Take(ctx), uid: uid, gid: gid}
	defer w.turn.End()
	return inDirectory(unix.AT_FDCWD, want.dir, func(dir int) error {
		if err := w.write(ctx, dir, want, old); err != nil || len(parents) == 0 {
			return err
		}
		return w.makeParents(dir, parents)
	})
}

// Prefetch fetches the inputs' files, so that staging inputs like them is quick, unless that would push out more than
// it saves.
func (s *Stager) Prefetch(ctx context.Context, inputs *trees.Tree) error {
	if !s.Blobs.Fits(inputs.Files, inputs.Bytes) {
		return nil
	}
	hold := s.Blobs.Hold()
	defer hold.Release()
	return hold.FetchTree(ctx, inputs)
}

// Run runs a step on these files. If one of them could not be read meanwhile, the run is void, whatever the step made
// of that.
func (st *Stage) Run(box *sandbox.Sandbox, spec sandbox.Spec) (sandbox.Exit, error) {
	spec.Space, spec.Lower, spec.Root = st.Space, st.lower, st.root
	stalled := spec.Stalled
	spec.Stalled = func() bool {
		return stalled != nil && stalled() || slices.ContainsFunc(st.views, (*views.View).Stalled)
	}
	ended := make(chan struct{})
	for _, view := range st.views {
		go func() {
			select {
			case <-view.Done():
				st.abort(view.Err())
			case <-ended:
			}
		}()
	}
	exit, err := box.Run(st.ctx, spec)
	close(ended)
	for _, view := range st.views {
		if view.Err() != nil {
			return sandbox.Exit{}, cmp.Or(context.Cause(st.ctx), view.Err())
		}
	}
	return exit, err
}

// Release removes what the step wrote, and frees the views.
func (st *Stage) Release() {
	st.abort(nil)
	if st.Space != nil {
		st.Space.Release()
	}
	for _, release := range st.releases {
		release()
	}
}
