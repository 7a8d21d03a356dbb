package observe

import (
	"path"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// A zone is one of the parts of a step's file system.
type zone uint8

const (
	zoneScaffold zone = iota // a directory that is there only to hold others: /, /tmp, the parents of mounts
	zoneTree                 // in a mount
	zoneRoot                 // in the part of the input tree that takes the system image's place
	zoneSystem               // in the system image
	zoneKernel               // in /proc or /dev, where links depend on who asks
	zoneOutside              // nothing is there, unless the step made it
)

// Every step has these directories.
const (
	temporaryDirectory = "/tmp"
	settingsDirectory  = "/etc"
	toolsDirectory     = "/usr"
)

// A spot is an absolute path that passes through no link, and all that may have been there during a run.
type spot struct {
	path     string
	parent   *spot // the root is its own
	children map[string]*spot
	zone     zone

	// What was there at the start.
	node   content.Node // no Kind if nothing; only Kind and Target beyond the tree
	inTree string       // its path in the input tree, if its parent is a directory there

	// What the step may have put there.
	made  bool     // anything but a link, so perhaps a directory
	moved bool     // it came by a rename, perhaps with more below it
	links []string // their targets

	sight          Sight // 0 if it was not looked at
	read, measured bool  // by some access: it may have got the bytes of a file here, or its size
	temporary      bool  // first used to make it exclusively, and never used as a directory
}

func (s *spot) isDirectory() bool { return s.node.Kind == content.KindDirectory }

// mayBeMade reports whether the step may have put a directory at s.
func (s *spot) mayBeMade() bool {
	made := s.made
	for above := s.parent; !made && above != above.parent; above = above.parent {
		made = above.moved
	}
	return made
}

// scratch returns the highest spot, at or above s, that the step made in its private /tmp, or nil.
func (s *spot) scratch() (top *spot) {
	for at := s; at.zone == zoneOutside && step.Within(at.path, temporaryDirectory); at = at.parent {
		if at.made || len(at.links) > 0 {
			top = at
		}
	}
	return top
}

func (s *spot) addLink(target string) (added bool) {
	if added = !slices.Contains(s.links, target); added {
		s.links = append(s.links, target)
	}
	return added
}

func (r *resolution) child(dir *spot, name string) *spot {
	if known := dir.children[name]; known != nil {
		return known
	}
	s := &spot{path: path.Join(dir.path, name), parent: dir, zone: dir.zone}
	if dir.zone != zoneTree && dir.zone != zoneRoot {
		r.locate(s)
	} else if dir.isDirectory() {
		s.inTree, s.node = path.Join(dir.inTree, name), r.entry(dir.node.Ref, name)
	}
	if dir.children == nil {
		dir.children = map[string]*spot{}
	}
	dir.children[name] = s
	return s
}

// locate settles a spot whose parent is not in a mount.
func (r *resolution) locate(s *spot) {
	places, directory := r.Workspace.Places(), content.Node{Kind: content.KindDirectory}
	mount := slices.IndexFunc(places, func(place step.Place) bool { return place.Path == s.path })
	holdsMount := slices.ContainsFunc(places, func(place step.Place) bool { return step.Within(place.Path, s.path) })
	switch {
	case mount >= 0:
		s.zone, s.inTree, s.node = zoneTree, places[mount].Name, content.Node{Ref: r.Root, Kind: content.KindDirectory}
		if s.inTree != "." {
			s.node = r.entry(r.Root, s.inTree)
		}
		s.made = !s.isDirectory()
	case r.Workspace.Root != "" && s.zone == zoneScaffold && (holdsMount || IsRootEntry(s.path)):
		r.locateInRoot(s, holdsMount || s.path == temporaryDirectory)
	case s.zone == zoneSystem || slices.Contains(r.System, s.path):
		// Taking a file or an absence for a directory only makes a walk go further than the kernel's did.
		if s.zone, s.node = zoneSystem, directory; !holdsMount {
			if target, err := r.ReadLink(s.path); err == nil {
				s.node = content.Link(target)
			}
		}
	case !holdsMount && (step.Within(s.path, "/proc") || step.Within(s.path, "/dev")):
		s.zone, s.node = zoneKernel, directory
	case holdsMount || s.path == temporaryDirectory || s.path == settingsDirectory:
		s.zone, s.node = zoneScaffold, directory
	default:
		s.zone = zoneOutside
	}
}

// IsRootEntry reports whether a step's own root decides what is at a path whose parent is a scaffold.
func IsRootEntry(absolute string) bool {
	return absolute != "/proc" && absolute != "/dev" && path.Dir(absolute) != "/dev"
}

// locateInRoot settles a spot in a scaffold, which holds what the step's own root has there.
func (r *resolution) locateInRoot(s *spot, isScaffold bool) {
	s.inTree, s.node = r.Workspace.Root+s.path, r.entry(s.parent.node.Ref, path.Base(s.path))
	switch {
	case isScaffold:
		s.node = scaffold(s.node)
	case s.node.Kind == 0:
		s.zone = zoneOutside
	default:
		s.zone = zoneRoot
	}
}

// scaffold returns node if that is a directory, and otherwise an empty one.
func scaffold(node content.Node) content.Node {
	if node.Kind == content.KindDirectory {
		return node
	}
	return content.Node{Ref: content.Empty, Kind: content.KindDirectory}
}

func (r *resolution) entry(directory content.Ref, name string) content.Node {
	if node := content.Find(r.tree.open(directory), name); node != nil {
		return *node
	}
	return content.Node{}
}

// holdsLinks reports whether a link may have been anywhere below s.
func (r *resolution) holdsLinks(s *spot) bool {
	return s.holdsMadeLinks() || (s.isDirectory() && (s.zone != zoneTree || r.holdsInputLinks(s.node.Ref)))
}

func (s *spot) holdsMadeLinks() bool {
	for _, child := range s.children {
		if len(child.links) > 0 || child.holdsMadeLinks() {
			return true
		}
	}
	return false
}

func (r *resolution) holdsInputLinks(directory content.Ref) bool {
	return slices.ContainsFunc(r.tree.open(directory), func(entry content.Entry) bool {
		return !r.spend() || entry.Kind == content.KindLink || (entry.Kind == content.KindDirectory && r.holdsInputLinks(entry.Ref))
	})
}
