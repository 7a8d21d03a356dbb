package execute

// This file searches what a portable step made, and what it saw, for the paths of mounts.
// A path that came from a file would not move with its mount, as the command's do.

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/quarrylabs/quarry/internal/builder/outputs"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/localcache/trees"
	"github.com/quarrylabs/quarry/internal/memo"
	"github.com/quarrylabs/quarry/internal/observe"
	"github.com/quarrylabs/quarry/internal/sandbox"
	"github.com/quarrylabs/quarry/internal/step"
)

// verdicts remembers what was found in about 100,000 files.
type verdicts = memo.Table[observe.Finding]

func newVerdicts() *verdicts {
	const verdictBytes, hashBytes, memoryBytes = 240, 4, 24 << 20
	return memo.New(
		memoryBytes,
		func(found observe.Finding) int64 { return verdictBytes + hashBytes*int64(len(found.Avoid)) },
	)
}

// A pathSearch gathers the findings for one run.
type pathSearch struct {
	*Attempt
	begin    func(observe.Role) *observe.Search
	mounts   content.Digest
	findings []observe.Finding
	holds    bool // so nothing more need be read
}

// searchTexts has the record of a portable run heed its command, its outputs, its inputs and the system's files,
// and then a run elsewhere.
func (a *Attempt) searchTexts(
	ctx context.Context, task *step.Task, command *step.Command, record *observe.Record,
) error {
	w := a.workspace
	s := &pathSearch{
		Attempt: a,
		begin:   observe.Searches(w.Workspace),
		mounts:  content.Sum(fmt.Appendf(nil, "%q", w.Mounts)),
	}
	for i := 0; a.result.Changes.Tree != nil && i < len(a.result.Changes.Tree.Entries); i++ {
		_, before, _ := w.inputs.Root.Child(a.result.Changes.Tree.Entries[i].Name)
		s.searchNames(
			a.result.Changes.Tree.Children[i],
			before,
			"_",
		) // in place of the mount's name, which is no piece of its path
	}
	for _, file := range a.result.Written {
		if s.holds || ctx.Err() != nil {
			break
		}
		search := s.begin(observe.Output)
		if err := copyFile(search, file); err != nil {
			return err
		}
		s.add(search.In(""))
	}
	for _, look := range record.Looks {
		if look.Sight.IsGlance() {
			continue
		}
		if err := s.searchInput(ctx, look.Path); err != nil {
			return err
		}
	}
	for _, path := range w.report.System {
		if err := s.searchSystem(ctx, path); err != nil {
			return err
		}
	}
	if record.HeedTexts(command, s.findings); record.HoldsPath || a.isUnderstood(command) {
		return ctx.Err()
	}
	if record.HeedAsking(command, s.findings); !record.HoldsPath {
		record.Heed(w.Workspace, observe.Finding{Holds: !a.repeatsElsewhere(ctx, task, command, record)})
	}
	return ctx.Err()
}

func (s *pathSearch) add(found observe.Finding) {
	s.findings, s.holds = append(s.findings, found), s.holds || found.Holds
}

// searchNames looks in the targets of links, and in paths, since a tool may mirror a mount's path as directories.
// A name is a word of its own too, unless it is that of a directory among the inputs, which are before.
func (s *pathSearch) searchNames(tree, before *trees.Tree, path string) {
	for i := 0; tree != nil && i < len(tree.Entries) && !s.holds; i++ {
		entry := &tree.Entries[i]
		below := path + "/" + entry.Name
		text := below + "\n" + entry.Target
		_, was, _ := cmp.Or(before, trees.Empty).Child(entry.Name)
		if was == nil {
			text += "\n" + entry.Name
		}
		s.add(s.begin(observe.Output).In(text))
		s.searchNames(tree.Children[i], was, below)
	}
}

func (s *pathSearch) searchInput(ctx context.Context, path string) error {
	node, role := s.workspace.inputs.Root.Find(path), observe.Source
	if root := s.workspace.Root; root != "" && step.Within(path, root) {
		role = observe.Tool
	}
	if node.Kind == content.KindLink {
		s.add(s.begin(role).In(node.Target))
	}
	if node.Kind != content.KindFile {
		return nil
	}
	return s.search(
		ctx,
		role,
		node.Digest,
		func(into io.Writer) error { return s.executor.blobs.Copy(ctx, node.Ref, into) },
	)
}

// searchSystem takes a path without links.
func (s *pathSearch) searchSystem(ctx context.Context, path string) error {
	if file, found := s.systemFile(ctx, path); found {
		return s.search(ctx, observe.Tool, file.Digest, file.Read)
	}
	return nil
}

// systemFile takes a path without links. Those in a workspace's own root are inputs.
func (a *Attempt) systemFile(ctx context.Context, path string) (_ observe.File, found bool) {
	node := a.root.tree.Find(path[1:])
	_, fixed := sandbox.FixedFiles[path]
	return observe.File{Ref: node.Ref, Read: func(into io.Writer) error {
		if a.root.system != nil {
			return a.root.system.Copy(path[1:], node.Ref, into)
		}
		return a.executor.blobs.Copy(ctx, node.Ref, into)
	}}, node.Kind == content.KindFile && a.workspace.Root == "" && (!fixed || a.root.system == nil)
}

// search reads a file, unless it has been searched for these mounts before.
func (s *pathSearch) search(
	ctx context.Context,
	role observe.Role,
	file content.Digest,
	read func(into io.Writer) error,
) error {
	if s.holds || ctx.Err() != nil {
		return ctx.Err()
	}
	key := content.Sum(slices.Concat(s.mounts[:], file[:], []byte{byte(role)}))
	found, known := s.executor.verdicts.Get(key)
	if !known {
		search := s.begin(role)
		if err := read(search); err != nil {
			return err
		}
		found = s.executor.verdicts.Add(key, search.In(""))
	}
	s.add(found)
	return nil
}

func copyFile(into io.Writer, written outputs.File) error {
	file, err := written.Open()
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.Copy(into, file)
	return err
}
