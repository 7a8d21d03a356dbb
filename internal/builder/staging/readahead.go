package staging

// A step that reads a served file waits for its builder, and is void if that takes too long. So the inputs that it will
// probably read are brought into the kernel's cache before it starts. See journal/reading-ahead.md.

import (
	"context"

	"github.com/quarrylabs/quarry/internal/builder/views"
	"github.com/quarrylabs/quarry/internal/localcache/trees"
	"github.com/quarrylabs/quarry/internal/sandbox"
)

// These tell the inputs of a link or an archive from a tree of sources, or from a whole toolchain.
const leastMeanBytes, mostEntriesReadAhead = 64 << 10, 4 << 10

// isReadWhole leaves the largest file out of account. One alone is mostly a tool, of which a step reads only a part.
func (s *Stager) isReadWhole(inputs *trees.Tree) bool {
	return inputs.Weight <= mostEntriesReadAhead && inputs.Bytes <= s.Sandbox.Limits().MemoryBytes &&
		inputs.Bytes-largestFile(inputs) > max(mostCopiedBytes, inputs.Files*leastMeanBytes)
}

func largestFile(tree *trees.Tree) (bytes int64) {
	for i, child := range tree.Children {
		if child != nil {
			bytes = max(bytes, largestFile(child))
		} else {
			bytes = max(bytes, tree.Entries[i].Size)
		}
	}
	return bytes
}

// readAhead also has the kernel learn that the outputs are absent. A failure costs only time.
func (s *Stager) readAhead(ctx context.Context, view *views.View, readSet views.ReadSet, outputs []string) {
	view.ReadAhead(readSet, func(r views.Reading) bool {
		r.Names = append(r.Names, outputs...)
		return len(r.Dirs)+len(r.Files)+len(r.Names) == 0 ||
			s.Sandbox.ReadAhead(ctx, sandbox.Dir{Name: view.Name()}, sandbox.Reading(r))
	})
}

// ReadAheadIn follows a run that has ended, and has shown its read set. That spares the next run the same.
func (s *Stager) ReadAheadIn(ctx context.Context, st *Stage, readSet views.ReadSet) {
	if view := st.lowerView(); view != nil {
		s.readAhead(ctx, view, readSet, nil)
	}
}
