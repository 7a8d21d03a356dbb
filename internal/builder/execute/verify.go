package execute

import (
	"context"
	"log/slog"
	"slices"

	"github.com/quarrylabs/quarry/internal/builder/blobs"
	"github.com/quarrylabs/quarry/internal/builder/trees"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/observe"
	"github.com/quarrylabs/quarry/internal/sandbox"
	"github.com/quarrylabs/quarry/internal/step"
)

// probeOpens finds out whether the kernel tells of opens through an overlay, as Linux does from 6.10.
// It has the kernel open an input, by running one that is no program.
func (e *Executor) probeOpens() error {
	ctx := context.Background()
	inputs, err := e.trees.Load(ctx, []content.Mount{{Path: "probe", Node: content.File(content.Empty, true)}})
	if err != nil {
		return err
	}
	stage, err := e.stager.StageBelow(ctx, inputs, nil)
	if err != nil {
		return err
	}
	defer stage.Release()
	_, err = e.sandbox.Run(ctx, sandbox.Spec{Layers: stage.Layers, Upper: stage.Upper, Work: stage.Work, Mounts: &stage.Mounts, Argv: []string{"./probe"}})
	if !stage.HeardOpen() && e.opens.Close() {
		slog.Info("the kernel does not tell which inputs a step opens, so all are verified after each run")
	}
	return err
}

// inImage is false for a device, and for a file that the sandbox writes.
func (e *Executor) inImage(path string) bool {
	return slices.ContainsFunc(e.system, func(dir string) bool { return step.Within(path, dir) })
}

// verifySystem reads the system files that an observed run looked at.
func (a *Attempt) verifySystem(ctx context.Context) error {
	e := a.executor
	if a.workspace == nil || e.config.Verify == nil {
		return nil
	}
	paths := slices.DeleteFunc(slices.Clone(a.workspace.report.System), func(path string) bool { return !e.inImage(path) })
	sound, err := e.config.Verify(ctx, paths)
	if err == nil && !sound {
		return ErrImageChanged
	}
	return err
}

// readable lists the input files that a run may have read: all, unless it was observed.
func (a *Attempt) readable() []blobs.Key {
	root := a.stage.Lower
	record := a.record()
	if record == nil {
		return appendFiles(nil, root)
	}
	var keys []blobs.Key
	for _, look := range record.Looks {
		node, tree := content.Node{}, root
		if look.Path != "." {
			node, tree = root.Locate(look.Path)
		}
		if node.Kind == content.KindFile {
			keys = append(keys, blobs.KeyOf(node))
		} else if tree != nil && look.Sight == observe.Whole {
			keys = appendFiles(keys, tree)
		}
	}
	return keys
}

// record returns what a workspace step that succeeded looked at, or else nil.
func (a *Attempt) record() *observe.Record {
	if a.workspace == nil || a.Observed.Record == (content.Ref{}) {
		return nil
	}
	record, _ := a.resolve(nil) // without it, all is verified
	return record
}

func appendFiles(keys []blobs.Key, tree *trees.Tree) []blobs.Key {
	for i, child := range tree.Children {
		if child != nil {
			keys = appendFiles(keys, child)
		} else if node := tree.Entries[i].Node; node.Kind == content.KindFile {
			keys = append(keys, blobs.KeyOf(node))
		}
	}
	return keys
}
