package model

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/observe"
	"github.com/quarrylabs/quarry/internal/step"
)

// A Sighting is one run of a workspace step: a tree, and what the run has asked about it.
type Sighting struct {
	observe.Record // whose Looks are filled in at the end
	tree           content.Node
	directories    content.Directories
	sights         map[string]observe.Sight
}

// Look returns what a process would learn of a path. It follows no link.
func (s *Sighting) Look(at string, sight observe.Sight) string {
	value, reached := &s.tree, "."
	for name := range strings.SplitSeq(at, "/") {
		if value == nil || value.Kind != content.KindDirectory {
			sight = observe.Node
			break
		}
		value, reached = content.Find(s.directories(value.Ref).Entries, name), path.Join(reached, name)
	}
	s.sights[reached] = max(s.sights[reached], sight)
	switch {
	case value == nil || reached != at:
		return "nothing"
	case value.Kind == content.KindFile && sight == observe.Exists:
		return fmt.Sprint(value.Executable)
	case value.Kind == content.KindFile && sight == observe.Sized:
		return fmt.Sprint(value.Executable, value.Size)
	case value.Kind != content.KindDirectory:
		return fmt.Sprint(value.Kind, value.Executable, value.Digest)
	case sight == observe.Whole:
		return value.Digest.Hex()
	case sight == observe.Names:
		return fmt.Sprint(s.directories(value.Ref).Names())
	}
	return "a directory"
}

// An Observation is what a builder reports of a workspace step.
type Observation struct {
	Outputs             map[string]*Value // nil if the process failed
	Record              *Value
	Family, Fingerprint content.Digest
}

// Observe runs a workspace step's program. stored gives all directories of its inputs.
func (p *Program) Observe(inputs []content.Mount, stored content.Directories, image content.Digest) Observation {
	tree, made, _ := content.Merge(inputs, stored) // the step has an identity, so they merge
	directories := func(ref content.Ref) *content.Directory {
		if at := slices.IndexFunc(made, func(d *content.Directory) bool { return d.Ref == ref }); at >= 0 {
			return made[at]
		}
		return stored(ref)
	}
	s, out := p.sight(tree, directories)
	if out == nil {
		return Observation{}
	}
	for _, at := range slices.Sorted(maps.Keys(s.sights)) {
		s.Looks = append(s.Looks, observe.Look{Path: at, Sight: s.sights[at]})
	}
	o := Observation{Outputs: out, Record: File(string(s.Encode()))}
	exact, portable := step.Families(p.Command(), image)
	if o.Family = portable; s.HoldsPath {
		o.Family = exact
	}
	o.Fingerprint, _ = observe.Fingerprint(&s.Record, tree.Ref, directories) // the run had them all
	return o
}

func (p *Program) sight(tree content.Node, directories content.Directories) (s *Sighting, outputs map[string]*Value) {
	s = &Sighting{Record: observe.Record{HoldsPath: !p.Workspace.Portable}, tree: tree, directories: directories, sights: map[string]observe.Sight{}}
	if out := p.Work(s); out != nil {
		outputs = map[string]*Value{step.WorkspaceOutput: out}
		if p.Recipe != "" {
			outputs[p.Recipe] = out.Children[p.Recipe]
		}
	}
	return s, outputs
}

// directories opens v and those below it.
func (v *Value) directories() content.Directories {
	all := map[content.Ref]*content.Directory{}
	for _, value := range v.Closure() {
		if value.Kind == content.KindDirectory {
			all[value.Ref] = &content.Directory{Ref: value.Ref, Entries: Entries(value.Children)}
		}
	}
	return func(ref content.Ref) *content.Directory { return all[ref] }
}

// At returns the directory that holds value at a path.
func At(path string, value *Value) *Value {
	for _, name := range slices.Backward(strings.Split(path, "/")) {
		value = Directory(map[string]*Value{name: value})
	}
	return value
}

// Cover lays one value over another, which may be nil.
func Cover(lower, upper *Value) *Value {
	if lower == nil || lower.Kind != content.KindDirectory || upper.Kind != content.KindDirectory {
		return upper
	}
	children := map[string]*Value{}
	maps.Copy(children, lower.Children)
	for name, child := range upper.Children {
		children[name] = Cover(children[name], child)
	}
	return Directory(children)
}
