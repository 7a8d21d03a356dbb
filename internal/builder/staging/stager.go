// Package staging gives a run its files: the inputs, the root, and a directory to write to.
//
// None has a path on the machine, so nothing but the step can change them. Small inputs are copied into the directory
// that the step writes to, which is in memory. Larger ones, and the root, are read-only views below an overlay.
//
// What a step sees must not tell what ran before it. Copies and an overlay differ in how directories look and can be
// renamed, so only the inputs and the step itself choose between them.
package staging

import (
	"cmp"
	"context"
	"path"
	"slices"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/builder/views"
	"github.com/quarrylabs/quarry/internal/localcache/blobs"
	"github.com/quarrylabs/quarry/internal/localcache/priority"
	"github.com/quarrylabs/quarry/internal/localcache/trees"
	"github.com/quarrylabs/quarry/internal/memo"
	"github.com/quarrylabs/quarry/internal/sandbox"
	"github.com/quarrylabs/quarry/internal/sandbox/seams"
	"github.com/quarrylabs/quarry/internal/sandbox/volume"
	"github.com/quarrylabs/quarry/internal/sandbox/waits"
	"github.com/quarrylabs/quarry/internal/step"
)

// The bounds on the inputs that are copied, which steps can tell. See journal/builder-cost.md.
const mostCopiedEntries, mostCopiedBytes = 1024, 8 << 20

// A Config describes a Stager.
type Config struct {
	Sandbox *sandbox.Sandbox
	Views   *views.Server // nil without FUSE
	Blobs   *blobs.Cache
	Turns   *priority.Queue
	// NoOverlay has all inputs copied, for a Sandbox that can give a run no Lower.
	NoOverlay bool
}

// A Stager is safe for concurrent use.
type Stager struct {
	Config
	inputs, roots *shelf              // nil with FUSE. They are two, so that no run waits for room that it holds itself.
	models        *memo.Table[[]byte] // the bytes with which kept copies are compared
	readingAhead  *semaphore.Weighted // one Prefetch at a time
	expected      expectations
}

// A Request describes the files of one run.
type Request struct {
	Inputs  *trees.Tree
	Parents []string      // directories to make, each after its own parent
	Outputs []string      // the paths that the step is expected to make
	ReadSet views.ReadSet // of steps like this, if it is known
	Skimmed bool          // the step is of a kind that opens few of its inputs, so only a ReadSet is read ahead
	Checked bool          // damaged files are found before the run, and not by its reads
	Held    bool          // the caller has another Stage of the same trees, and so must not wait for room

	Root *trees.Tree // nil, which needs a builder without FUSE, is the machine's own system
	Host views.Host  // has those of Root's files that the cache does not

	Overlay  bool        // even small inputs lie below one, so that Upper holds only Parents and what the step writes
	Copied   bool        // even large inputs lie below none
	Raised   *trees.Tree // if set, the part of the inputs below an overlay that is copied to Upper too
	Movable  bool        // the overlay can rename directories, and must not refuse one for its depth
	OnDisk   bool        // Upper is not in memory
	Uncached bool        // nor are its writes
}

// New returns a Stager.
func New(config Config) *Stager {
	s := &Stager{Config: config, models: newModels(), readingAhead: semaphore.NewWeighted(1)}
	if config.Views == nil {
		write := func(ctx context.Context, want, old copied) error {
			return writer{Stager: s, uid: -1, gid: -1}.copy(ctx, want, old, nil)
		}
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
	Waits waits.Tally // all of the run's, once it has ended

	lower, root sandbox.Dir
	held        bool        // see Request
	kept        *trees.Tree // if set, the inputs, whose copies go to the stash afterwards
	mark        *mark       // may be nil
	views       []*views.View
	copies      *views.Copies   // after the run, if its overlay told of them
	seams       *seams.Findings // after a guarded run
	releases    []func()
	abort       context.CancelCauseFunc
	ctx         context.Context
}

// Stage prepares a run. A *content.MissingError, here or from Run, names missing files.
// ctx must last until the step has ended.
func (s *Stager) Stage(ctx context.Context, r Request) (*Stage, error) {
	st := &Stage{Lower: trees.Empty, held: r.Held}
	st.ctx, st.abort = context.WithCancelCause(ctx)
	if err := s.fill(st, r); err != nil {
		st.Release()
		return nil, err
	}
	return st, nil
}

func (s *Stager) fill(st *Stage, r Request) (err error) {
	if err := s.checkFit(r); err != nil {
		return err
	}
	if r.Root != nil {
		serve := func() (*views.View, error) { return s.Views.Root(st.ctx, r.Root, r.Host) }
		if st.root, err = st.show(r.Root, "", s.roots, serve); err != nil {
			return err
		}
	}
	var deep []string
	copies := r.Inputs
	large := r.Inputs.Weight > mostCopiedEntries || r.Inputs.Bytes > mostCopiedBytes
	if !s.NoOverlay && !r.Copied && (large || r.Overlay && r.Inputs.Weight > 0) {
		serve := func() (*views.View, error) {
			s.expected.fulfil(st.ctx, r.Inputs)
			return s.Views.Inputs(st.ctx, r.Inputs)
		}
		if st.lower, err = st.show(r.Inputs, r.ReadSet, s.inputs, serve); err != nil {
			return err
		}
		st.Lower, copies = r.Inputs, cmp.Or(r.Raised, trees.Empty)
		if r.Movable {
			copies, deep = withDeep(r.Inputs, copies, "")
		}
	}
	for i := 0; r.Checked && i < len(st.views); i++ {
		if err := st.views[i].Check(); err != nil {
			return err
		}
	}
	if view := st.lowerView(); view != nil && (r.ReadSet != "" || !r.Skimmed && s.isReadWhole(r.Inputs)) {
		s.readAhead(st.ctx, view, r.ReadSet, r.Outputs)
	}
	switch {
	// Its files would have to lie in a plain directory, where other programs could change them.
	case s.Views == nil && (r.OnDisk || room(copies) > s.Sandbox.Limits().MemoryBytes):
		return step.Fail(step.LimitExceeded,
			"the step's files passed its limit of %d MiB of memory, and its builder cannot keep them on disk: "+
				"it takes /dev/fuse", s.Sandbox.Limits().MemoryBytes>>20)
	case r.OnDisk || r.Uncached || s.Views != nil && large && room(copies) > s.mostInMemory():
		options := volume.Options{Uncached: r.Uncached, Overlaid: st.Lower != trees.Empty}
		if st.Space, err = s.Sandbox.NewDiskSpace(options); err != nil {
			return err
		}
	case st.lower == sandbox.Dir{} && !large && room(copies) >= leastKeptBytes:
		st.kept = copies
	}
	w := writer{Stager: s}
	return w.inTurn(st.ctx, copies, trees.Empty, func(w writer) error {
		if err := st.takeJail(s.Sandbox); err != nil {
			return err
		}
		return cmp.Or(st.copy(w, copies, r.Parents), sandbox.MakeOpaque(st.Upper, deep))
	})
}

// takeJail needs a turn, since making a jail takes more than most stagings. A burst of steps would otherwise make all
// of theirs at once, which starves the supervisor and keeps urgent steps behind them.
func (st *Stage) takeJail(box *sandbox.Sandbox) (err error) {
	switch {
	case st.Space != nil:
	case st.lower != sandbox.Dir{}:
		st.Space, err = box.NewSpace(false)
	case st.kept == nil:
		st.Space, err = box.NewSpaceBy(nil)
	default:
		st.Space, err = box.NewSpaceBy(likeness(st.kept))
	}
	return err
}

func (st *Stage) copy(w writer, copies *trees.Tree, parents []string) error {
	old := copied{tree: trees.Empty}
	if w.uid, w.gid = st.Space.Owner(); st.kept != nil {
		old = st.stash()
	}
	st.Upper = st.Space.Upper()
	err := w.write(st.ctx, unix.AT_FDCWD, unix.AT_FDCWD, copied{dir: st.Upper, tree: copies}, old, parents)
	if err == nil && st.kept != nil && w.Sandbox.StampsChanges() {
		st.mark = setMark(st.Upper)
	}
	return err
}

// show takes a tree from the shelf, if there is one.
func (st *Stage) show(
	tree *trees.Tree, readSet views.ReadSet, from *shelf, serve func() (*views.View, error),
) (sandbox.Dir, error) {
	if from != nil && st.held {
		dir, err := from.find(tree)
		return sandbox.Dir{Shelf: true, Name: path.Base(dir)}, err
	} else if from != nil {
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
	return sandbox.Dir{Name: view.Name()}, view.Await(readSet)
}

// ReadSet returns what the run has read of its inputs, if that is little.
func (st *Stage) ReadSet() views.ReadSet {
	if view := st.lowerView(); view != nil {
		return view.ReadSet()
	}
	return ""
}

// lowerView returns nil unless the inputs are served.
func (st *Stage) lowerView() *views.View {
	for _, view := range st.views {
		if view.Name() == st.lower.Name {
			return view
		}
	}
	return nil
}

// Run runs a step on these files. If one of them could not be read meanwhile, the run is void, whatever the step made
// of that.
func (st *Stage) Run(box *sandbox.Sandbox, spec sandbox.Spec) (sandbox.Exit, error) {
	spec.Space, spec.Lower, spec.Root, spec.Waits = st.Space, st.lower, st.root, &st.Waits
	stalled := spec.Stalled
	spec.Stalled = func() bool {
		return stalled != nil && stalled() || slices.ContainsFunc(st.views, (*views.View).Stalled)
	}
	for _, view := range st.views {
		defer context.AfterFunc(view.Void(), func() { st.abort(view.Err()) })()
		spec.AwaitReads = view.AwaitReads
	}
	if view := st.lowerView(); view != nil && box.TellsOfCopies() {
		view.WatchCopies(st.Space.Processes())
		defer func() {
			st.copies = new(view.Copies())
			st.Waits.AddFor(waits.Files, st.copies.Looks.Spans()...)
		}()
	}
	exit, err := st.runWatched(box, spec)
	for _, view := range st.views {
		if view.Settle() != nil {
			return sandbox.Exit{}, cmp.Or(context.Cause(st.ctx), view.Err())
		}
		st.Waits.AddFor(waits.Cache, view.Waits()...)
	}
	return exit, err
}

// Release removes what the step wrote, and frees the views.
func (st *Stage) Release() {
	st.abort(nil)
	if st.Space != nil {
		st.keep()
		st.Space.Release()
	}
	for _, release := range st.releases {
		release()
	}
	st.views = nil // they may now change
}
