package execute

import (
	"cmp"
	"context"
	"errors"
	"path"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/localcache/trees"
	"github.com/quarrylabs/quarry/internal/observe"
	"github.com/quarrylabs/quarry/internal/sandbox"
	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
	"github.com/quarrylabs/quarry/internal/step"
)

// Observed is what lets the result of a workspace step serve other input trees. It is zero for other steps.
type Observed struct {
	Record              content.Ref
	Family, Fingerprint content.Digest
}

// A workspace is the part of an Attempt that only a workspace step has.
type workspace struct {
	*step.Workspace
	inputs *trees.Inputs
	report tracer.Report
	made   []tracer.Access // by the builder, for the step
	record *observe.Record // once the run is over, unless it ended in a fault
}

// directories lists the mounts, the working directory, and the parents of that and of what the step leaves behind,
// each after its own. They are made if the inputs lack them.
func (w *workspace) directories(left []step.Output) (paths []string, err error) {
	for dir, _ := w.InTree(w.Dir); dir != "."; dir = path.Dir(dir) {
		paths = append(paths, dir)
	}
	for _, mount := range w.Mounts {
		paths = append(paths, mount.Name)
	}
	slices.Sort(paths)
	for _, path := range paths {
		if kind := w.inputs.Root.Find(path).Kind; kind != 0 && kind != content.KindDirectory {
			return nil, step.Fail(
				step.InputConflict,
				"the input %q is a %s, and the workspace needs a directory there",
				path,
				kind,
			)
		}
	}
	for _, output := range left {
		paths = append(paths, w.parentsOf(output.Path)...)
	}
	for _, dir := range w.Directories {
		inTree, _ := w.InTree(dir)
		paths = append(paths, w.parentsOf(path.Join(inTree, "_"))...)
	}
	for _, name := range slices.Concat(w.Discard, w.Wrapper.IfPresent) {
		w.made = append(w.made, tracer.Access{Kind: tracer.Look, Path: name, Glance: tracer.AtKind})
	}
	slices.Sort(paths)
	return slices.Compact(paths), nil
}

// parentsOf stops at an input that is no directory. The step depends on each, as if it had tried to make it.
func (w *workspace) parentsOf(inTree string) (parents []string) {
	for _, place := range w.Places() {
		rest, inside := strings.CutPrefix(inTree, place.Name+"/")
		for end := range len(rest) {
			if rest[end] != '/' || !inside && place.Name != "." {
				continue
			}
			w.made = append(w.made, tracer.Access{Kind: tracer.Create, Path: place.Path + "/" + rest[:end]})
			dir := path.Join(place.Name, rest[:end])
			if kind := w.inputs.Root.Find(dir).Kind; kind != 0 && kind != content.KindDirectory {
				break
			}
			parents = append(parents, dir)
		}
	}
	return parents
}

func (w *workspace) furnish(spec *sandbox.Spec) {
	spec.Dir, spec.Observe, spec.ObserveRoot = w.Dir, &w.report, w.Root != ""
	for _, mount := range w.Mounts {
		spec.Places = append(spec.Places, sandbox.Place{Name: mount.Name, Path: mount.Path})
	}
	if w.Root == "" {
		return
	}
	_, root, _ := w.inputs.Root.Child(w.Root)
	for i := 0; root != nil && i < len(root.Entries); i++ {
		if slices.Contains(covered, root.Entries[i].Name) {
			w.placeCovered(spec, root, i, "")
		}
	}
}

// placeCovered shows an entry that the step's own root has in dir, where the sandbox would cover it. The record of a
// look there is of the root's entry, so the step must find that.
func (w *workspace) placeCovered(spec *sandbox.Spec, tree *trees.Tree, i int, dir string) {
	entry := &tree.Entries[i]
	at := dir + "/" + entry.Name
	switch _, mounted := w.InTree(at); {
	case w.Above(at) || at == "/tmp":
		for j := 0; tree.Children[i] != nil && j < len(tree.Children[i].Entries); j++ {
			w.placeCovered(spec, tree.Children[i], j, at)
		}
	case !mounted && observe.IsRootEntry(at):
		spec.Places = append(spec.Places, sandbox.Place{
			Name: w.Root + at, Path: at, Deep: true, Link: entry.Target, File: entry.Kind == content.KindFile,
		})
	}
}

// resolve takes what the step left, or nil if it failed.
func (a *Attempt) resolve(left *trees.Tree) (_ *observe.Record, err error) {
	w := a.workspace
	resolver := observe.Resolver{
		Workspace:   w.Workspace,
		Root:        w.inputs.Root.Ref,
		Directories: w.inputs.Directory,
		System:      a.root.paths(),
		ReadLink:    a.root.readLink,
	}
	if left != nil {
		resolver.Gone = func(path string) bool { return left.Find(path).Kind == 0 }
	}
	report := w.report
	report.Accesses = append(slices.Clip(report.Accesses), w.made...)
	if first := a.way.twins; first != nil { // what that saw has decided how this ran
		report.Accesses, report.Unsure = append(report.Accesses, first.Accesses...), cmp.Or(report.Unsure, first.Unsure)
	}
	w.record, err = resolver.Resolve(&report)
	return w.record, err
}

// observe records what a step that succeeded looked at.
func (a *Attempt) observe(ctx context.Context, task *step.Task, command *step.Command) error {
	w := a.workspace
	record, err := a.resolve(a.result.Changes.Tree)
	if err != nil {
		return err
	}
	record.Add(a.result.Consulted)
	exact, portable := step.Families(task.Command, step.System(task.Image, task.Inputs))
	record.Heed(w.Workspace, observe.Finding{Holds: portable == content.Digest{}})
	if record.Removed = a.result.Changes.Removed; !record.HoldsPath && len(w.Mounts) > 0 && !a.way.elsewhere {
		if err := a.searchTexts(ctx, task, command, record); err != nil {
			return err
		}
	}
	blob := content.BytesBlob(record.Encode())
	if blob.Size > observe.MaxRecordBytes {
		return step.Fail(
			step.LimitExceeded,
			"listing the paths that the step looked at or removed takes more than %d MiB",
			observe.MaxRecordBytes>>20,
		)
	}
	a.result.Bundle.Add(blob)
	if a.Observed = (Observed{Record: blob.Ref, Family: portable}); record.HoldsPath {
		a.Observed.Family = exact
	}
	a.Observed.Fingerprint, err = observe.Fingerprint(record, w.inputs.Root.Ref, w.inputs.Directory)
	return err
}

// attachRecord adds to a failure what the step looked at, since it may have failed for want of an input.
func (a *Attempt) attachRecord(err error) {
	failure, failed := errors.AsType[*step.Failure](err)
	if !failed || a.workspace == nil {
		return
	}
	if record, err := a.resolve(nil); err == nil {
		if encoded := record.Encode(); len(encoded) <= step.MaxObservedBytes {
			failure.Observed = encoded
		}
	}
}
