package observe

// A run's accesses are attempts, in no reliable order, by processes that also changed the
// tree. So the resolver does not replay them. It first learns every link and directory that
// the step may have made anywhere, and then walks each path in every way that those and the
// input tree allow. The kernel's way is among them, so a Record may hold too much, and never
// too little. Where that is not certain, the Record is of the whole tree.
//
// HoldsPath and Terms are evidence, not proof. A portable step vouches for the rest: that it singles out no path
// where it has not run, and examines the parents of a mount only on its way there.

import (
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/step/traced"
)

// HoldsPathMarker is the path that a step looks up to say that its result depends on where its mounts are.
const HoldsPathMarker = "/tmp/.holds-path"

// These bound the names that all walks of one run pass. Links that the step made can multiply them.
const baseWork, workPerAccess = 32 << 10, 256

// A Resolver turns the accesses of a run into a Record.
type Resolver struct {
	Workspace   *step.Workspace
	Root        content.Ref // of the input tree
	Directories content.Directories
	// System lists the paths of the system image, and ReadLink reads a link in it or fails.
	System   []string
	ReadLink func(path string) (string, error)
	// Gone, if set, reports that the step left nothing at a path of the tree. A file that it made
	// exclusively, without first looking for it, and that is gone, is then recorded by its Shape, so that records repeat.
	Gone func(path string) bool
}

type resolution struct {
	*Resolver
	tree      cursor
	root      *spot
	spellings step.Spellings
	workLeft  int
	creating  bool          // the access being resolved is a traced.Create
	glance    traced.Glance // of that access

	outside, programs, scratch     map[string]bool
	holdsPath, holdsLayout, unsure bool
}

// Resolve takes the mounts and the working directory to have been made if they were absent.
// It leaves Removed to the caller, and sets HoldsPath and Terms only for what the accesses show.
// If directories that it needs are not at hand, the error is a *content.MissingError.
func (r *Resolver) Resolve(report *traced.Report) (*Record, error) {
	s := r.start()
	if name := r.Workspace.Root; name != "" {
		s.root.inTree, s.root.node = name, scaffold(s.entry(r.Root, name))
	}
	s.workLeft = baseWork + workPerAccess*len(report.Accesses)
	at := s.root
	for name := range strings.SplitSeq(r.Workspace.Dir[1:], "/") {
		at = s.child(at, name)
		at.made = at.zone == zoneTree
	}
	for s.learnChanges(report.Accesses) {
	}
	clear(s.outside)
	clear(s.scratch)
	s.root.forgetLooks()
	s.see(traced.Access{Kind: traced.Look, Path: r.Workspace.Dir})
	for _, mount := range r.Workspace.Mounts {
		s.see(traced.Access{Kind: traced.Look, Path: mount.Path})
	}
	for _, access := range report.Accesses {
		s.see(access)
	}
	if len(s.tree.missing) > 0 {
		return nil, &content.MissingError{Refs: s.tree.missing}
	}
	s.unsure = s.unsure || report.Unsure != ""
	return s.record(), nil
}

func (r *Resolver) start() *resolution {
	root := &spot{path: "/", node: content.Node{Kind: content.KindDirectory}}
	root.parent = root
	return &resolution{
		Resolver: r, tree: cursor{directories: r.Directories}, root: root, spellings: r.Workspace.Spellings(),
		outside: map[string]bool{}, programs: map[string]bool{}, scratch: map[string]bool{},
	}
}

// spend reports whether there is work left to do one more thing.
func (r *resolution) spend() bool {
	r.workLeft--
	r.unsure = r.unsure || r.workLeft < 0
	return r.workLeft >= 0
}

// learnChanges marks the spots that accesses may have changed, and reports whether it marked any anew.
func (r *resolution) learnChanges(accesses []traced.Access) (learnt bool) {
	set := func(flag *bool) { learnt, *flag = learnt || !*flag, true }
	for _, access := range accesses {
		switch access.Kind {
		case traced.Create:
			r.lookUp(access.Path, false, func(s *spot) { set(&s.made) })
		case traced.Symlink:
			r.lookUp(access.Path, false, func(s *spot) { learnt = s.addLink(access.Other) || learnt })
		case traced.Rename, traced.HardLink:
			r.lookUp(access.Path, access.Follow, func(from *spot) {
				r.lookUp(access.Other, false, func(to *spot) {
					if set(&to.made); access.Kind == traced.Rename {
						set(&to.moved)
						r.unsure = r.unsure || r.holdsLinks(from) // they now lead elsewhere
					}
					for _, target := range from.links {
						learnt = to.addLink(target) || learnt
					}
					if from.node.Kind == content.KindLink {
						r.holdsPath = r.holdsPath || path.IsAbs(from.node.Target)
						learnt = to.addLink(from.node.Target) || learnt
					}
				})
			})
		case traced.Look, traced.List, traced.Execute, traced.Remove:
		}
	}
	return learnt
}

// forgetLooks lets the last pass meet each spot in the order that the step did, and knowing all changes.
func (s *spot) forgetLooks() {
	s.sight, s.temporary, s.read, s.measured = 0, false, false, false
	for _, child := range s.children {
		child.forgetLooks()
	}
}

func (r *resolution) see(access traced.Access) {
	aside := access.Path == traced.SharedMemory || r.Workspace.Root != "" && isKernels(access.Path)
	if access.Path == traced.Processors || aside && !r.Workspace.Above(access.Path) {
		r.outside[access.Path] = true
		return
	}
	r.holdsPath = r.holdsPath || r.mirrorsMount(access.Path)
	r.creating, r.glance = access.Kind == traced.Create, access.Glance
	r.lookUp(access.Path, access.Follow, func(s *spot) {
		switch {
		case access.Kind == traced.Execute && (s.zone == zoneSystem || s.zone == zoneRoot && s.node.Kind == content.KindFile):
			r.programs[s.path] = true
		case access.Kind == traced.List:
			r.list(s)
		case access.Kind == traced.Rename && s.isDirectory():
			s.sight = Whole
		}
	})
	if access.Kind == traced.Rename || access.Kind == traced.HardLink {
		r.lookUp(access.Other, false, func(s *spot) {
			if s.isDirectory() { // only an empty one can be replaced
				r.list(s)
			}
		})
	}
}

// mirrorsMount reports whether a path has a mount's in it further on, as "settings$PWD/file" does.
func (r *resolution) mirrorsMount(absolute string) bool {
	return slices.ContainsFunc(r.Workspace.Mounts, func(mount step.Place) bool {
		return strings.Contains(absolute[1:], mount.Path+"/") || strings.HasSuffix(absolute[1:], mount.Path)
	})
}

// isKernels reports whether a path, which the tracer has resolved, is a device's or lies in /proc.
func isKernels(absolute string) bool {
	return step.Within(absolute, "/proc") || path.Dir(absolute) == "/dev"
}

func (r *resolution) list(s *spot) {
	if s.temporary = false; s.isDirectory() {
		s.sight = max(s.sight, Names)
	}
	if s.zone == zoneScaffold { // it shows the mounts, and lacks all else
		if r.holdsPath = true; s != r.root && s.path != temporaryDirectory {
			r.outside[s.path] = true
		}
	}
}

func (r *resolution) record() *Record {
	record := &Record{
		Outside: slices.Sorted(maps.Keys(r.outside)), Programs: slices.Sorted(maps.Keys(r.programs)),
		HoldsPath: r.holdsPath || r.unsure || !r.Workspace.Portable,
	}
	r.appendLooks(record, r.root)
	if r.unsure {
		record.Looks = append(slices.DeleteFunc(record.Looks, func(look Look) bool { return look.Path == "." }), Look{".", Whole})
	}
	slices.SortFunc(record.Looks, func(a, b Look) int { return strings.Compare(a.Path, b.Path) })
	slices.Sort(record.Temporary)
	if record.Temporary = slices.Compact(record.Temporary); r.holdsLayout {
		record.Layout = layoutOf(r.Workspace)
	}
	// Tools search there unasked, so a path into such a mount need not have come from the command.
	inTools := slices.ContainsFunc(r.Workspace.Mounts, func(mount step.Place) bool {
		holds := func(system string) bool { return r.Workspace.Root == "" && step.Within(mount.Path, system) }
		return step.Within(mount.Path, toolsDirectory) || slices.ContainsFunc(r.System, holds)
	})
	record.Heed(r.Workspace, Finding{Holds: inTools, Avoid: r.seenBeyond(record)})
	return record
}

// seenBeyond returns what the step may have seen beyond its mounts, but for the record's Outside.
func (r *resolution) seenBeyond(record *Record) (avoid []uint32) {
	for scratch := range r.scratch {
		avoid = appendAvoided(avoid, scratch, shaped)
	}
	if r.Workspace.Root == "" { // looks in the system image are not recorded
		for _, system := range r.System {
			avoid = appendAvoided(avoid, system, Node)
		}
		return avoid
	}
	inRoot := func(inTree string, sight Sight) {
		if absolute, found := rooted(r.Workspace, inTree); found {
			avoid = appendAvoided(avoid, absolute, sight)
		}
	}
	for _, look := range record.Looks {
		inRoot(look.Path, Node)
	}
	for _, temporary := range record.Temporary {
		inRoot(temporary, shaped)
	}
	return avoid
}

// appendLooks leaves out that s is a directory if a look below it says so.
func (r *resolution) appendLooks(record *Record, s *spot) {
	before := len(record.Looks)
	for _, child := range s.children {
		r.appendLooks(record, child)
	}
	switch {
	case s.inTree == "" || s.sight == 0 || s.sight == Node && s.zone == zoneScaffold:
	case s.sight == Node && len(record.Looks) > before:
	case s.temporary && s.node.Kind == 0 && len(s.links) == 0 && r.Gone != nil && r.Gone(s.inTree):
		record.Temporary = append(record.Temporary, Shape(s.inTree))
	case s.node.Kind == content.KindFile && !s.read && s.measured:
		record.Looks = append(record.Looks, Look{s.inTree, Sized})
	case s.node.Kind == content.KindFile && !s.read:
		record.Looks = append(record.Looks, Look{s.inTree, Exists})
	default:
		record.Looks = append(record.Looks, Look{s.inTree, s.sight})
	}
}
