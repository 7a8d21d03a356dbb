// Package model makes random dynamic build graphs, and says what they must
// build to. Its interpreter is naive and recursive, and shares no code with the
// evaluator or with content.Merge.
package model

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

// A Value is a file, a link, a directory or a recipe, whole and in memory.
type Value struct {
	content.Node
	Data     []byte
	Children map[string]*Value // of a directory
	Recipe   *Recipe
	below    []*Value // of a recipe: its pages and its sealed local paths
}

// A Recipe is a set of steps, and the outputs that it offers.
type Recipe struct {
	Steps   map[string]*Step
	Outputs map[string]Reference
}

// A Step merges its inputs, and runs a Program on them if it has one.
type Step struct {
	Inputs  []Input
	Program *Program
}

// An Input is a reference at a path, or a layer. Layers come after other inputs.
type Input struct {
	Path string
	Reference
}

// A Reference starts at a step's output, or else at a Value. Each selection is "^NAME" or "/PATH".
type Reference struct {
	Step, Output string
	Local        *Value
	Selections   []string
}

// A Program stands in for a process. What it does depends only on its input tree.
type Program struct {
	Number   int
	Traits   step.Traits
	Handling step.Handling
	// Run returns the outputs by name, or nil if the process fails.
	Run func(tree content.Digest) map[string]*Value

	// A workspace step has these in place of Run. Work returns its output, or nil if the process fails.
	Workspace *step.Workspace
	Work      func(*Sighting) *Value
	Recipe    string // if set, the file of that output which is the text of a recipe
}

// Command returns the command that names p.
func (p *Program) Command() step.EncodedCommand {
	command := step.Command{Platform: step.DefaultPlatform, CPUs: 1, Timeout: step.DefaultTimeout, Run: []string{strconv.Itoa(p.Number)}}
	command.Workspace, command.Traits, command.Handling = p.Workspace, p.Traits, p.Handling
	return command.Encode()
}

// File returns a file that holds text.
func File(text string) *Value {
	return &Value{Node: content.File(content.RefOf([]byte(text)), false), Data: []byte(text)}
}

// Link returns a symbolic link.
func Link(target string) *Value { return &Value{Node: content.Link(target), Data: []byte(target)} }

// Directory returns a directory.
func Directory(children map[string]*Value) *Value {
	var entries []content.Entry
	for name, child := range children {
		entries = append(entries, content.Entry{Name: name, Node: child.Node})
	}
	directory := content.NewDirectory(entries)
	return &Value{Node: directory.Node(), Data: directory.Encode(), Children: children}
}

// Seal returns r as a sealed recipe, with at most pageSteps steps on a page.
func (r *Recipe) Seal(pageSteps int) *Value {
	sealed := &Value{Recipe: r}
	root := &recipe.Root{First: &recipe.Page{}, Steps: len(r.Steps)}
	for _, name := range slices.Sorted(maps.Keys(r.Outputs)) {
		root.Outputs = append(root.Outputs, recipe.Output{Name: name, Reference: sealed.convert(r.Outputs[name])})
	}
	for names := range slices.Chunk(slices.Sorted(maps.Keys(r.Steps)), pageSteps) {
		page := sealed.page(names)
		if len(root.First.Steps) == 0 {
			root.First = page
			continue
		}
		blob := File(string(page.Append(nil)))
		sealed.below = append(sealed.below, blob)
		root.Pages = append(root.Pages, recipe.PageRef{Ref: blob.Ref, FirstName: names[0], Steps: len(names)})
	}
	sealed.Data = root.Append(nil)
	sealed.Node = content.Node{Ref: content.RefOf(sealed.Data), Kind: content.KindRecipe}
	return sealed
}

func (v *Value) page(names []string) *recipe.Page {
	page, indexes := &recipe.Page{}, map[string]int32{}
	for _, name := range names {
		s := v.Recipe.Steps[name]
		sealed := recipe.Step{Name: name}
		if s.Program != nil {
			sealed.Command = s.Program.Command()
		}
		byKey := map[string]Input{}
		for i, input := range s.Inputs {
			reference := v.convert(input.Reference)
			order := input.Path
			if order == content.LayerPath {
				order = fmt.Sprintf("\x01%08d", i)
			}
			byKey[order+"\x00"+string(reference.Append(nil))] = input
		}
		for _, key := range slices.Sorted(maps.Keys(byKey)) {
			_, encoding, _ := strings.Cut(key, "\x00")
			if _, known := indexes[encoding]; !known {
				indexes[encoding] = int32(len(page.References))
				page.References = append(page.References, v.convert(byKey[key].Reference))
			}
			sealed.Inputs = append(sealed.Inputs, recipe.Input{Path: byKey[key].Path, Reference: indexes[encoding]})
		}
		page.Steps = append(page.Steps, sealed)
	}
	return page
}

func (v *Value) convert(r Reference) recipe.Reference {
	converted := recipe.Reference{Step: r.Step, Output: r.Output}
	if r.Local != nil {
		converted.Content, v.below = r.Local.Node, append(v.below, r.Local)
	}
	for _, selection := range r.Selections {
		if selection[0] == '^' {
			converted.Selections = append(converted.Selections, recipe.Selection{Output: selection[1:]})
		} else {
			converted.Selections = append(converted.Selections, recipe.Selection{Path: strings.Split(selection[1:], "/")})
		}
	}
	return converted
}

// Below returns the blobs that v refers to directly.
func (v *Value) Below() []*Value {
	below := slices.Clone(v.below)
	for _, name := range slices.Sorted(maps.Keys(v.Children)) {
		if child := v.Children[name]; child.Kind != content.KindLink {
			below = append(below, child)
		}
	}
	return below
}

// Closure returns v and all that is below it, each blob once, children first.
func (v *Value) Closure() []*Value {
	var all []*Value
	seen := map[content.Node]bool{}
	var visit func(*Value)
	visit = func(v *Value) {
		if !seen[v.Node] {
			seen[v.Node] = true
			for _, child := range v.Below() {
				visit(child)
			}
			all = append(all, v)
		}
	}
	visit(v)
	return all
}

// Entries returns outputs as the trace has them.
func Entries(outputs map[string]*Value) []content.Entry {
	var entries []content.Entry
	for _, name := range slices.Sorted(maps.Keys(outputs)) {
		entries = append(entries, content.Entry{Name: name, Node: outputs[name].Node})
	}
	return entries
}
