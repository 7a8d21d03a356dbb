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

// longestWait is what the read of a damaged file may wait for the cache. A busy machine holds a step up as long.
var longestWait = time.Second

// ErrStalled voids a run that a read has held up, as a pause does: a time limit of the step's own may have passed.
var ErrStalled = errors.New("a read of the step waited too long for the cache")

func (f fileSystem) Read(_ <-chan struct{}, request *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	f.mu.Lock()
	in, views := f.inodes[request.NodeId], f.views
	f.mu.Unlock()
	if in == nil { // a read-ahead that has outlasted its file
		return nil, fuse.EIO
	}
	offset := int64(min(request.Offset, uint64(in.node.Size)))
	buffer = buffer[:min(int64(request.Size), in.node.Size-offset)]
	// Those of inputs are all in the cache, unless it is damaged. Finding who asks costs a search of each view.
	if !in.isRoot && f.cache.Peek(in.node.Ref, buffer, offset) {
		return fuse.ReadResultData(buffer), fuse.OK
	}
	for _, v := range views {
		if !v.shows(in) {
			continue
		}
		err := v.readAt(in, buffer, offset, views)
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

func (v *View) readAt(in *inode, p []byte, offset int64, views []*View) error {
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
	s.stall(in, +1)
	defer s.stall(in, -1)
	defer time.AfterFunc(longestWait, func() {
		for _, reader := range views {
			if reader.shows(in) {
				reader.fail(ErrStalled)
			}
		}
	}).Stop()
	err := v.hold.ReadAt(v.ctx, ref, p, offset)
	if err != nil && v.ctx.Err() != nil {
		return context.Cause(v.ctx)
	}
	return err
}

func (s *Server) stall(in *inode, delta int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fetchings[in] += delta; s.fetchings[in] == 0 {
		delete(s.fetchings, in)
	}
}
