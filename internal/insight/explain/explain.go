// Package explain says why a step ran again: what sets it apart from an earlier run.
package explain

import (
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/observe"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// MaxInputs bounds the differing inputs that are reported.
const MaxInputs = 1000

// The kinds of Difference.
const (
	Field       = "field"
	Image       = "image"
	Input       = "input"
	Observation = "observation" // an input that the earlier run of a workspace step looked at
)

// A Difference is one thing that two steps do not share.
type Difference struct {
	Kind          string
	Name          string // of a field, or the path of an input as the later step sees it
	Change        string // added, removed or changed
	Before, After string // "" where there is nothing
	Source        string // the step that made the input, if one did
	Seen          string // how the earlier run looked at it
}

// An Explanation lists the differences that keep the earlier result from serving.
type Explanation struct {
	Differences []Difference
	More        bool // there are inputs past MaxInputs
}

// Compare takes an earlier step and a later one, and reads their directories from store.
func Compare(ctx context.Context, store content.Store, before, after *wire.ResolvedStep) (*Explanation, error) {
	was, err := step.EncodedCommand(before.GetCommand()).Decode()
	if err != nil {
		return nil, err
	}
	now, err := step.EncodedCommand(after.GetCommand()).Decode()
	if err != nil {
		return nil, err
	}
	record, err := observations(ctx, store, before)
	if err != nil {
		return nil, err
	}
	e := &Explanation{}
	if !serves(record, before, after, now) {
		e.compareFields(fields(was), fields(now))
	}
	e.compareImages(before, after, now.Fetch != nil || now.Workspace != nil && now.Workspace.Root != "")
	if now.Workspace == nil {
		record = nil
	}
	others := len(e.Differences)
	err = e.compareInputs(ctx, store, before, after, record)
	for i := others; now.Workspace != nil && i < len(e.Differences); i++ {
		e.Differences[i].Name = asSeen(now.Workspace, e.Differences[i].Name)
	}
	return e, err
}

// compareImages leaves out the builders' files if the later step cannot see them.
func (e *Explanation) compareImages(before, after *wire.ResolvedStep, hasRoot bool) {
	ownWas, ownNow := step.OwnImage(wire.ToMounts(before.GetInputs())), step.OwnImage(wire.ToMounts(after.GetInputs()))
	e.note(Field, "image", describe(ownWas), describe(ownNow))
	was, now := wire.ToDigest(before.GetImage()), wire.ToDigest(after.GetImage())
	if ownNow == nil && !hasRoot || step.WithoutSystem(was) != step.WithoutSystem(now) {
		e.note(Image, "system image", was.String(), now.String())
	}
}

// asSeen returns the path at which a workspace step sees a path of its input tree.
func asSeen(workspace *step.Workspace, inTree string) string {
	top, rest, _ := strings.Cut(inTree, "/")
	if at := slices.IndexFunc(workspace.Mounts, func(mount step.Place) bool { return mount.Name == top }); at >= 0 {
		return path.Join(workspace.Mounts[at].Path, rest)
	}
	if top == workspace.Root {
		return "/" + rest
	}
	return inTree
}

// observations returns what a workspace step looked at, whether it succeeded or failed, or nil.
func observations(ctx context.Context, store content.Store, run *wire.ResolvedStep) (record *observe.Record, err error) {
	if encoded := run.GetFailure().GetObserved(); len(encoded) > 0 {
		return observe.Decode(encoded)
	}
	ref := wire.ToRef(run.GetEntry().GetObserved())
	if ref == (content.Ref{}) {
		return nil, nil
	}
	err = store.Fetch(ctx, []content.Ref{ref}, func(_ content.Ref, data []byte) (err error) {
		record, err = observe.Decode(data)
		return err
	})
	return record, err
}

// serves reports whether two commands differ at most in the paths of their mounts, and the earlier result allows that.
func serves(record *observe.Record, before, after *wire.ResolvedStep, now *step.Command) bool {
	_, was := step.Families(step.EncodedCommand(before.GetCommand()), content.Digest{})
	_, is := step.Families(step.EncodedCommand(after.GetCommand()), content.Digest{})
	return record != nil && was == is && was != content.Digest{} && !record.HoldsPath && record.Fits(now.Workspace)
}

// fields spells a command out, by the names that a recipe gives its parts.
func fields(c *step.Command) map[string]string {
	if c.Fetch != nil {
		return map[string]string{"fetch.integrity": c.Fetch.Integrity.String()}
	}
	words := make([]string, len(c.Run))
	for i, word := range c.Run {
		words[i] = strconv.Quote(word)
	}
	all := map[string]string{
		"run": strings.Join(words, " "), "platform": strconv.Quote(c.Platform), "cpus": strconv.Itoa(c.CPUs), "timeout": c.Timeout.String(),
	}
	for _, variable := range slices.Concat(step.DefaultEnv, c.Env) {
		all["env."+variable.Name] = strconv.Quote(variable.Value)
	}
	for _, output := range c.Outputs {
		if output.Recipe {
			all["recipes."+output.Name] = strconv.Quote(output.Path)
		} else {
			all["outputs."+output.Name] = strconv.Quote(output.Path)
		}
	}
	all["reproducible"] = strconv.FormatBool(!c.Unreproducible)
	for _, report := range c.Reports {
		all["reports."+report.Name] = strconv.Quote(report.Path)
	}
	if w := c.Workspace; w != nil {
		all["workspace.dir"], all["workspace.portable"] = strconv.Quote(w.Dir), strconv.FormatBool(w.Portable)
		if w.Root != "" {
			all["workspace.root"] = strconv.Quote(w.Root)
		}
		for name, list := range map[string][]string{
			"directories": w.Directories, "discard": w.Discard,
			"wrapper.run": w.Wrapper.Run, "wrapper.if_present": w.Wrapper.IfPresent,
		} {
			if len(list) > 0 {
				all["workspace."+name] = fmt.Sprintf("%q", list)
			}
		}
		if w.Wrapper.IfTwins {
			all["workspace.wrapper.if_twins"] = "true"
		}
		for _, mount := range w.Mounts {
			all["workspace.mounts."+mount.Name] = strconv.Quote(mount.Path)
		}
	}
	return all
}

func (e *Explanation) compareFields(was, now map[string]string) {
	both := maps.Clone(was)
	maps.Copy(both, now)
	for _, name := range slices.Sorted(maps.Keys(both)) {
		e.note(Field, name, was[name], now[name])
	}
}

func (e *Explanation) note(kind, name, before, after string) {
	if before != after {
		e.Differences = append(e.Differences, difference(kind, name, before, after))
	}
}

func difference(kind, name, before, after string) Difference {
	d := Difference{Kind: kind, Name: name, Change: "changed", Before: before, After: after}
	if before == "" {
		d.Change = "added"
	} else if after == "" {
		d.Change = "removed"
	}
	return d
}

func describe(node *content.Node) string {
	switch {
	case node == nil:
		return ""
	case node.Kind == content.KindLink:
		return fmt.Sprintf("link to %q", node.Target)
	case node.Executable:
		return "executable " + node.Digest.String()
	}
	return node.Kind.String() + " " + node.Digest.String()
}
