package client

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/filetree"
)

// Save writes each output to dir/NAME. sealed is what Seal returned for the build, or nil.
//
// It replaces only what is known to be no source of the build, or what an earlier Save wrote there and nobody has
// changed. Without sealed, anything may be a source.
func (c *Client) Save(ctx context.Context, outputs []content.Entry, dir string, sealed *Sealed) error {
	return c.confirmed(ctx, save(ctx, c.store, outputs, dir, sealed))
}

func save(ctx context.Context, store content.Store, outputs []content.Entry, dir string, sealed *Sealed) error {
	// This is asked last, so that an edit during the download counts.
	choose := func() ([]content.Entry, error) {
		dir, doubt := realPath(dir), true
		if sealed != nil {
			var err error
			if doubt, err = checkSave(dir, sealed.Outputs, sealed.paths); err != nil {
				return nil, err
			}
		}
		chosen := outputs
		if doubt {
			var err error
			if chosen, err = overEarlierOutputs(ctx, "-o", outputs, dir); err != nil {
				return nil, err
			}
		}
		noteChosen(chosen, dir)
		return chosen, nil
	}
	return filetree.WriteChosen(ctx, withPresentFiles(store, outputs, dir), outputs, dir, choose)
}

// noteChosen comes before the writing, so that a kill leaves nothing unnoted. If it fails, a later -o only refuses more.
func noteChosen(chosen []content.Entry, dir string) {
	lines := make([]string, len(chosen))
	for i, output := range chosen {
		lines[i] = writtenLine(filepath.Join(dir, output.Name), output.Node)
	}
	_ = noteWritten(lines)
}

// overEarlierOutputs returns an error if an output would replace anything else. It leaves out those that are
// there already, so that a source which equals its output does not pass for one from then on.
func overEarlierOutputs(
	ctx context.Context, flag string, outputs []content.Entry, dir string,
) (chosen []content.Entry, _ error) {
	record := sync.OnceValues(readWritten)
	for _, output := range outputs {
		path := filepath.Join(dir, output.Name)
		if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
			node, err := nodeAt(ctx, path)
			written, unread := record()
			switch line := writtenLine(path, node); {
			case ctx.Err() != nil:
				return nil, ctx.Err()
			case err != nil:
				return nil, inputErrorf("%s cannot tell whether %s is an earlier output: %w", flag, path, err)
			case written[line]:
			case line == writtenLine(path, output.Node):
				continue
			default:
				why := "it is not what an earlier " + flag + " of yours left there"
				if unread != nil {
					why = "there is no record of earlier outputs (" + unread.Error() + ")"
				}
				return nil, inputErrorf("%s would replace %s, which may be or hold sources of this build: %s; "+
					"remove it, or write the outputs elsewhere", flag, path, why)
			}
		}
		chosen = append(chosen, output)
	}
	return chosen, nil
}

// nodeAt hashes all that is at a path, and follows no link.
func nodeAt(ctx context.Context, path string) (content.Node, error) {
	if target, err := os.Readlink(path); err == nil {
		return content.Link(target), nil
	}
	nodes, err := filetree.NewScanner(new(content.Bundle), filetree.Options{}).Resolve(ctx, []string{path})
	if err != nil {
		return content.Node{}, err
	}
	return nodes[0], nil
}
