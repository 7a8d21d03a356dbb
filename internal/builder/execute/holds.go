package execute

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/quarrylabs/quarry/internal/builder/blobs"
	"github.com/quarrylabs/quarry/internal/builder/trees"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/memo"
	"github.com/quarrylabs/quarry/internal/observe"
	"github.com/quarrylabs/quarry/internal/step"
)

const (
	// maxSourceBytes is the size up to which an input is searched for the paths of mounts.
	// Larger ones are objects and libraries, which name no file for a tool to open.
	maxSourceBytes = 1 << 20
	// The verdicts on about 100,000 inputs are kept.
	verdictBytes, verdictMemoryBytes = 128, 12 << 20
)

// verdicts remembers what was found in inputs.
type verdicts = memo.Table[bool]

func newVerdicts() *verdicts {
	return memo.New(verdictMemoryBytes, func(bool) int64 { return verdictBytes })
}

// holdsPath reports whether the path of a mount is in what a portable step made. It also looks in the
// sources that the step saw: a path that came from there would not move with the mount, as its command's do.
func (a *Attempt) holdsPath(ctx context.Context, command *step.Command, record *observe.Record) (bool, error) {
	spellings := a.workspace.Spellings()
	if len(spellings) == 0 {
		return false, nil
	}
	if command.PinsMounts() || namesHold(a.result.Changes.Tree, "", spellings) {
		return true, nil
	}
	for _, file := range a.result.Written {
		if holds, err := fileHolds(ctx, file.Path, spellings); holds || err != nil {
			return holds, err
		}
	}
	mounts := fmt.Appendf(nil, "%q", spellings)
	for _, look := range record.Looks {
		node := a.workspace.inputs.Root.Find(look.Path)
		if node.Kind != content.KindFile || node.Size > maxSourceBytes {
			continue
		}
		key := content.Sum(append(mounts, node.Digest[:]...))
		holds, known := a.executor.verdicts.Get(key)
		if !known {
			data, err := a.executor.blobs.Read(ctx, blobs.KeyOf(node))
			if err != nil {
				return false, err
			}
			holds = a.executor.verdicts.Add(key, spellings.HeldBy(data))
		}
		if holds {
			return true, nil
		}
	}
	return false, nil
}

// namesHold looks in the targets of links, and in paths, since a tool may mirror a mount's path as directories.
func namesHold(tree *trees.Tree, path string, spellings step.Spellings) bool {
	for i, entry := range tree.Entries {
		below := path + "/" + entry.Name
		if spellings.HeldBy([]byte(below+"\x00"+entry.Target)) || (tree.Children[i] != nil && namesHold(tree.Children[i], below, spellings)) {
			return true
		}
	}
	return false
}

func fileHolds(ctx context.Context, path string, spellings step.Spellings) (bool, error) {
	const chunkBytes = 64 << 10
	file, err := blobs.Open(path, os.O_RDONLY, 0)
	if err != nil {
		return false, err
	}
	defer file.Close()
	overlap := spellings.Longest()
	window := make([]byte, overlap+chunkBytes)
	for ctx.Err() == nil {
		n, err := io.ReadFull(file, window[overlap:])
		switch {
		case spellings.HeldBy(window[:overlap+n]):
			return true, nil
		case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
			return false, nil
		case err != nil:
			return false, err
		}
		copy(window, window[chunkBytes:])
	}
	return false, ctx.Err()
}
