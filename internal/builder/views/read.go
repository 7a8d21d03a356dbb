package views

// The kernel does not say for whom it reads. So a read is made on behalf of each view that shows the file, in turn,
// until one succeeds. A view for which it fails is void. Invariant: the kernel gets an error only once all of them are.
// It caches no error, so a later run reads again.

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/quarrylabs/quarry/internal/localcache/trees"
	"github.com/quarrylabs/quarry/internal/sandbox/waits"
)

// ErrStalled voids a run whose waits for the cache alone reach waits.Limit, which there is no use in finishing.
var ErrStalled = errors.New("the step's reads waited too long for the cache")

// notYet is the readyAt of a view that awaits its files.
const notYet = math.MaxInt64

func (f fileSystem) Read(_ <-chan struct{}, request *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	f.mu.Lock()
	in, views := f.inodes[request.NodeId], f.views
	if in == nil { // a read-ahead that has outlasted its file
		f.mu.Unlock()
		return nil, fuse.EIO
	}
	in.wasRead = true
	defer f.reads.begin().end()
	f.mu.Unlock()
	offset := int64(min(request.Offset, uint64(in.node.Size)))
	buffer = buffer[:min(int64(request.Size), in.node.Size-offset)]
	// Those of inputs are nearly always in the cache. Finding who asks costs a search of each view.
	if !in.isRoot && f.cache.Peek(in.node.Ref, buffer, offset) {
		return fuse.ReadResultData(buffer), fuse.OK
	}
	for _, v := range views {
		if !v.mayRead(in) {
			continue
		}
		err := v.readAt(in, buffer, offset)
		if err == nil {
			return fuse.ReadResultData(buffer), fuse.OK
		}
		v.fail(err)
	}
	return nil, fuse.EIO
}

func (v *View) mayRead(in *inode) bool {
	return v.readyAt.Load() != notYet && in.isIn(v.tree, v.top.isRoot)
}

func (id identity) isIn(tree *trees.Tree, isRoot bool) bool {
	return id.isRoot == isRoot && tree.Find(id.path) == id.node
}

func (v *View) readAt(in *inode, p []byte, offset int64) error {
	s, ref := v.server, in.node.Ref
	if v.host != nil && v.host.Holds(in.path, ref) {
		return v.host.ReadAt(in.path, ref, p, offset)
	}
	if s.cache.Peek(ref, p, offset) {
		return nil
	}
	if err := v.Err(); err != nil {
		return err
	}
	v.noteSurprise()
	s.stall(in, +1)
	defer s.stall(in, -1)
	ctx, giveUp := context.WithCancelCause(v.ctx)
	defer giveUp(nil)
	began := waits.Now()
	defer s.charge(in, began)
	defer time.AfterFunc(s.longestWait, func() {
		s.charge(in, began)
		giveUp(ErrStalled)
	}).Stop()
	err := v.hold.ReadAt(ctx, ref, p, offset)
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// charge counts a read's wait so far for each run that may be waiting for the same page, a later one too.
func (s *Server) charge(in *inode, began waits.Instant) {
	s.mu.Lock()
	views := s.views
	s.mu.Unlock()
	for _, v := range views {
		if !v.mayRead(in) {
			continue
		}
		v.waited.Add(waits.Span{From: max(began, waits.Instant(v.readyAt.Load())), To: waits.Now()})
		if v.waited.Delay() >= s.longestWait {
			v.fail(ErrStalled)
		}
	}
}

// Settle is Err for a run that has ended. It waits for the reads that the run may have given up on.
func (v *View) Settle() error {
	end := time.Now().Add(2 * v.server.longestWait) // by then it is the reads of others
	for v.Stalled() && v.void.Err() == nil && time.Now().Before(end) {
		time.Sleep(time.Millisecond)
	}
	return v.Err()
}

func (s *Server) stall(in *inode, delta int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fetchings[in] += delta; s.fetchings[in] == 0 {
		delete(s.fetchings, in)
	}
}
