package observe

import (
	"path"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/step/traced"
)

// maxLinks is how many links one path may pass through, as in Linux.
const maxLinks = 40

// plainDevices are the same for every process, and lead nowhere.
var plainDevices = []string{"/dev", "/dev/full", "/dev/null", "/dev/random", "/dev/urandom", "/dev/zero"}

// A walk is one way in which the kernel may have resolved a path.
type walk struct {
	follow bool // a link at the end
	arrive func(*spot)
	links  int
	spelt  bool // its first way out of a mount is a relative spelling of another, so it holds wherever the layout is the same
	pinned bool // an absolute link of the input tree led here, so the path is the same in every workspace
}

// lookUp calls arrive with each spot that path may have named, a link at its end too.
func (r *resolution) lookUp(path string, follow bool, arrive func(*spot)) {
	w := walk{follow: follow, arrive: arrive}
	if relative, inDir := strings.CutPrefix(path, r.Workspace.Dir+"/"); inDir {
		w.spelt = r.spellings.Begin(relative)
	}
	if r.Workspace.Root != "" { // a path that begins in the step's own root is the same in every workspace
		w.pinned = !slices.ContainsFunc(r.Workspace.Mounts, func(mount step.Place) bool { return step.Within(path, mount.Path) })
	}
	r.walk(w, r.root, path)
}

func (r *resolution) walk(w walk, at *spot, rest string) {
	for r.spend() {
		var name string
		if name, rest, _ = strings.Cut(strings.TrimLeft(rest, "/"), "/"); name == "" {
			w.arrive(at)
			return
		}
		at.temporary = false
		switch name {
		case ".":
			continue
		case "..":
			if at.zone == zoneTree && at.parent.zone != zoneTree {
				r.holdsPath, r.holdsLayout, w.spelt = r.holdsPath || !w.spelt, true, false
			}
			at = at.parent
			continue
		}
		at = r.child(at, name)
		last := strings.Trim(rest, "/") == ""
		r.pass(w, at, last)
		if last {
			w.arrive(at)
		}
		if !last || w.follow {
			r.followLinks(w, at, rest)
		}
		if at.zone == zoneOutside && (last || !at.mayBeMade()) {
			r.miss(at, rest)
		}
		if last || (!at.isDirectory() && !at.mayBeMade()) {
			return
		}
	}
}

// pass notes that a walk has come to s.
func (r *resolution) pass(w walk, s *spot, last bool) {
	if s.sight == 0 {
		s.sight, s.temporary = Node, r.creating && last
	}
	if last { // a file on the way only ends the walk
		s.read, s.measured = s.read || r.glance == traced.NoGlance, s.measured || r.glance == traced.AtStatus
	}
	if s.zone == zoneKernel && !slices.Contains(plainDevices, s.path) {
		r.unsure = true
	}
	// Such a file may name a mount by a path from its own directory.
	if s.zone == zoneRoot && s.node.Kind == content.KindFile && s.parent != r.root && r.Workspace.Above(s.parent.path) {
		r.holdsPath = true
	}
	if w.pinned && (s.zone == zoneTree || (s.zone == zoneScaffold && s.path != settingsDirectory && r.Workspace.Root == "")) {
		r.holdsPath = true
	}
}

func (r *resolution) followLinks(w walk, s *spot, rest string) {
	if w.links, w.spelt = w.links+1, false; w.links > maxLinks {
		return
	}
	follow := func(w walk, target string) {
		from := s.parent
		if path.IsAbs(target) {
			from = r.root
		}
		r.walk(w, from, target+"/"+rest)
	}
	for _, target := range s.links {
		follow(w, target)
	}
	if s.node.Kind == content.KindLink {
		// GCC, for one, goes by whether a file's real path is shorter than the one through the mount.
		r.holdsPath = r.holdsPath || s.zone == zoneTree && path.IsAbs(s.node.Target) && len(r.Workspace.Mounts) > 0
		w.pinned = w.pinned || path.IsAbs(s.node.Target)
		follow(w, s.node.Target)
	}
}

// miss notes a path that was sought outside, as far as it is known without what is there.
func (r *resolution) miss(s *spot, rest string) {
	rest, _, _ = strings.Cut("/"+rest+"/", "/../")
	switch sought, scratch := path.Join(s.path, rest), s.scratch(); {
	case sought == HoldsPathMarker:
		r.holdsPath = true
	case scratch != nil:
		r.scratch[Shape(scratch.path)] = true
	default:
		r.outside[sought] = true
	}
}
