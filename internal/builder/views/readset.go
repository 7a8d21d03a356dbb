package views

// A generator lists a large tree and opens little of it, much the same in each commit. Given that read set, its run
// waits only for those files. Any other is fetched when it is read, as a damaged one is (read.go). So a wrong read set
// costs time, and never a result. See journal/habits.md.

import (
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/localcache/blobs"
	"github.com/quarrylabs/quarry/internal/localcache/priority"
	"github.com/quarrylabs/quarry/internal/localcache/trees"
	"github.com/quarrylabs/quarry/internal/sandbox/waits"
)

// A ReadSet is the paths of the files that a step has read, each followed by a zero byte.
type ReadSet string

const (
	// A read set is worth having if the tree weighs leastSpared, and readSetShare times as much as the files in it.
	leastSpared, readSetShare = 32 << 20, 4
	// After mostSurprises reads that had to wait, the rest of the tree is fetched beside the step.
	mostSurprises = 64
)

// MayHaveReadSet reports whether a tree is large enough for one.
func MayHaveReadSet(tree *trees.Tree) bool {
	return blobs.Weight(tree.Files, tree.Bytes) >= leastSpared
}

// ReadSet returns those of the view's files that any step has read while the kernel knew them, or none if they are many.
func (v *View) ReadSet() ReadSet {
	if !MayHaveReadSet(v.tree) {
		return ""
	}
	var read []identity
	v.server.mu.Lock()
	for id, in := range v.server.files {
		if in.wasRead {
			read = append(read, id)
		}
	}
	v.server.mu.Unlock()
	var readSet strings.Builder
	var files, bytes int64
	for _, id := range read {
		if id.isIn(v.tree, v.top.isRoot) {
			readSet.WriteString(id.path + "\x00")
			files, bytes = files+1, bytes+id.node.Size
		}
	}
	if blobs.Weight(files, bytes) > blobs.Weight(v.tree.Files, v.tree.Bytes)/readSetShare {
		return ""
	}
	return ReadSet(readSet.String())
}

// Await fetches the files of a read set, and keeps them until Release. Without one that suits the tree it does so for
// all, and only damage then makes a read wait.
func (v *View) Await(readSet ReadSet) error {
	if v.host != nil {
		return nil
	}
	defer v.holdBack()()
	var refs []content.Ref
	for path := range strings.SplitSeq(string(readSet), "\x00") {
		if node := v.tree.Find(path); node.Kind == content.KindFile {
			refs = append(refs, node.Ref)
		}
	}
	if 2*len(refs) <= strings.Count(string(readSet), "\x00") {
		return v.hold.FetchTree(v.ctx, v.tree)
	}
	v.fetchingRest.Go(func() {
		for range mostSurprises {
			select {
			case <-v.surprises:
			case <-v.ctx.Done():
				return
			}
		}
		_ = v.hold.FetchTree(priority.With(v.ctx, priority.Background), v.tree) // a read meets the error itself
	})
	return v.hold.Fetch(v.ctx, refs)
}

// Check follows Await. It reads every file, and fetches those that are damaged, so that not even those make a read
// wait.
func (v *View) Check() error {
	if v.host != nil {
		return nil
	}
	defer v.holdBack()()
	return v.hold.CheckTree(v.ctx, v.tree)
}

// holdBack says that the run does not begin before ready is called, so that no other's wait counts for it.
func (v *View) holdBack() (ready func()) {
	v.readyAt.Store(notYet)
	return func() { v.readyAt.Store(int64(waits.Now())) }
}

func (v *View) noteSurprise() {
	select {
	case v.surprises <- struct{}{}:
	default:
	}
}
