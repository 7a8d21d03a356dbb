package views

// The kernel does not say for whom it reads. So a read is made on behalf of each view that shows the file, in turn,
// until one succeeds. A view for which it fails is void. Invariant: the kernel gets an error only once all of them are.
// It caches no error, so a later run reads again.

import (
	"context"
	"errors"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/quarrylabs/quarry/internal/builder/trees"
)

// longestWait is what a read may wait for the cache. A busy machine holds a step up as long.
const longestWait = time.Second

// ErrStalled voids a run that a read has held up, as a pause does: a time limit of the step's own may have passed.
var ErrStalled = errors.New("a read of the step waited too long for the cache")

func (f fileSystem) Read(_ <-chan struct{}, request *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	f.mu.Lock()
	in, views := f.inodes[request.NodeId], f.views
	if in == nil { // a read-ahead that has outlasted its file
		f.mu.Unlock()
		return nil, fuse.EIO
	}
	in.wasRead = true
	f.mu.Unlock()
	offset := int64(min(request.Offset, uint64(in.node.Size)))
	buffer = buffer[:min(int64(request.Size), in.node.Size-offset)]
	// Those of inputs are nearly always in the cache. Finding who asks costs a search of each view.
	if !in.isRoot && f.cache.Peek(in.node.Ref, buffer, offset) {
		return fuse.ReadResultData(buffer), fuse.OK
	}
	for _, v := range views {
		if !v.shows(in) {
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

func (v *View) shows(in *inode) bool { return in.isIn(v.tree, v.top.isRoot) }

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
	defer time.AfterFunc(s.longestWait, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, reader := range s.views { // a later run may be waiting for the same page
			if reader.shows(in) {
				reader.fail(ErrStalled)
			}
		}
		giveUp(ErrStalled)
	}).Stop()
	err := v.hold.ReadAt(ctx, ref, p, offset)
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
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
