package views

import (
	"context"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/localcache/blobs"
	"github.com/quarrylabs/quarry/internal/localcache/trees"
	"github.com/quarrylabs/quarry/internal/sandbox/waits"
)

// An idle view keeps its files' pages in the kernel for all others. So many are kept, with so many entries together.
// Those of a large tree count only in part, since the kernel seldom knows them all.
const keptTops, keptEntries, mostCounted = 256, 64 << 10, 4 << 10

// A top is a directory of the mount, which shows one tree to all who hold it.
type top struct {
	name    string
	isRoot  bool // it never changes, and is known only while it is held
	tree    *trees.Tree
	holders int
	change  *change // the latest; nil if there was none
}

// A Host has files that no cache holds.
type Host interface {
	// Holds reports whether the host had that file at that path.
	Holds(path string, ref content.Ref) bool
	// ReadAt fills p with checked bytes of such a file.
	ReadAt(path string, ref content.Ref, p []byte, offset int64) error
}

// A View is one run's hold on a directory of the mount.
type View struct {
	server *Server
	top    *top
	tree   *trees.Tree
	host   Host // may be nil
	hold   *blobs.Hold

	ctx    context.Context // of its fetches
	cancel context.CancelFunc
	void   context.Context // ends, with the reason, once its run is void
	fail   context.CancelCauseFunc

	waited  waits.Tally  // for the cache
	readyAt atomic.Int64 // a waits.Instant, before which its run has not begun

	processes Processes // set once, under the server's lock
	copies    Copies    // under that lock

	surprises    chan struct{} // see readset.go
	fetchingRest sync.WaitGroup
}

// Inputs shows a tree that belongs to the step's user. It waits for no file: see Await.
// Cancel ctx on killing the step, since a process cannot die while it waits for a read.
func (s *Server) Inputs(ctx context.Context, tree *trees.Tree) (*View, error) {
	s.mu.Lock()
	t := s.nearest(tree)
	var own *change
	if t.tree.Ref != tree.Ref {
		own = s.plan(t, tree)
	}
	v, latest := s.newView(ctx, t, nil), t.change
	s.mu.Unlock()
	if own != nil {
		s.announce(own)
	}
	if err := latest.wait(); err != nil {
		s.mu.Lock()
		s.inputs = slices.DeleteFunc(s.inputs, func(other *top) bool { return other == t })
		s.mu.Unlock()
		v.Release()
		return nil, err
	}
	return v, nil
}

// nearest returns the top that shows tree, or else an idle one that is near it, or else a new one while there is room,
// or else the longest idle. Small and large views have room apart, or a rebuild would take what a generator needs next.
func (s *Server) nearest(tree *trees.Tree) *top {
	best, oldest, most, kept := -1, -1, 0, int64(0)
	for i, t := range s.inputs {
		if t.tree.Ref == tree.Ref {
			best = i
			break
		} else if t.holders > 0 || s.awaitsFetch(t) {
			continue
		}
		if shared := t.tree.Sketch.Agreement(tree.Sketch); shared >= most && IsNear(t.tree, tree) {
			best, most = i, shared
		}
		if t.tree.Weight > mostCounted == (tree.Weight > mostCounted) {
			if kept += min(max(t.tree.Weight, keptEntries/keptTops), mostCounted); oldest < 0 {
				oldest = i
			}
		}
	}
	if best < 0 && kept >= keptEntries {
		best = oldest
	}
	if best < 0 {
		s.lastID++
		t := &top{name: strconv.FormatUint(s.lastID, 10), tree: tree}
		s.tops[t.name], s.inputs = t, append(s.inputs, t)
		return t
	}
	t := s.inputs[best]
	s.inputs = append(slices.Delete(s.inputs, best, best+1), t)
	return t
}

// IsNear reports whether a view of one tree is worth changing into a view of the other.
func IsNear(a, b *trees.Tree) bool { return 2*a.Sketch.Agreement(b.Sketch) > len(a.Sketch) }

func (s *Server) newView(ctx context.Context, t *top, host Host) *View {
	v := &View{server: s, top: t, tree: t.tree, host: host, hold: s.cache.Hold()}
	v.readyAt.Store(int64(waits.Now()))
	v.surprises = make(chan struct{}, mostSurprises)
	v.void, v.fail = context.WithCancelCause(context.Background())
	v.ctx, v.cancel = context.WithCancel(ctx)
	t.holders++
	s.views = append(slices.Clip(s.views), v)
	return v
}

// Name returns the view's directory in the mount.
func (v *View) Name() string { return v.top.name }

// Stalled reports whether the run may be waiting for the cache.
func (v *View) Stalled() bool {
	v.server.mu.Lock()
	defer v.server.mu.Unlock()
	return v.server.awaitsFetch(v.top)
}

// Waits returns the times at which the run may have waited for the cache.
func (v *View) Waits() []waits.Span { return v.waited.Spans() }

// Void ends when the run is known to be void. Err has the last word.
func (v *View) Void() context.Context { return v.void }

// Err returns why a read failed that the run may have made. The run is then void, whatever it made of that.
func (v *View) Err() error {
	if !v.server.connected() {
		v.fail(ErrDisconnected)
	}
	return context.Cause(v.void)
}

// Release must be called once, after the run's processes and its overlay are gone.
func (v *View) Release() {
	s := v.server
	s.mu.Lock()
	s.views = slices.DeleteFunc(slices.Clone(s.views), func(other *View) bool { return other == v })
	if v.top.holders--; v.top.holders == 0 && v.top.isRoot {
		delete(s.tops, v.top.name)
	}
	s.mu.Unlock()
	v.cancel()
	v.fetchingRest.Wait()
	v.hold.Release()
}
