package observe

import (
	"path"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/step"
)

// Terms are what a run asks of the mounts of a step that takes its result. The zero value asks nothing.
type Terms struct {
	// Avoid holds the paths beyond its mounts that the run looked at, or that its command and its files name.
	// A mount may neither be on the way to one, nor lie in one.
	Avoid Outline
	// Layout, if set, is the way from the working directory to the other mounts, which the run relied on.
	Layout string
	// LastNames lists the mounts whose paths must end as they did, since an output may hold that name.
	LastNames []string
}

// Only an Outline has these sights.
const (
	onTheWay = Whole + 1 // to a path
	shaped   = Whole + 2 // any name of this Shape
)

// Terms returns none for a Record that holds its path, since that is never offered to other mounts.
func (r *Record) Terms() Terms {
	if r.HoldsPath {
		return Terms{}
	}
	avoid := slices.Clone(r.Avoid)
	for _, outside := range r.Outside {
		avoid = appendAvoided(avoid, outside, Node)
	}
	return Terms{newOutline(avoid), r.Layout, r.LastNames}
}

// Fits reports whether w meets the Terms. A Record counts for w only if it does.
func (r *Record) Fits(w *step.Workspace) bool { return r.Terms().Fits(w) }

// KeepsLastName reports whether the Terms ask that a mount's path ends as it does.
func (r *Record) KeepsLastName(mount step.Place) bool {
	return slices.Contains(r.LastNames, placeName(mount))
}

// Fits reports whether w meets the terms.
func (t Terms) Fits(w *step.Workspace) bool {
	if t.Layout != "" && t.Layout != layoutOf(w) {
		return false
	}
	for _, name := range t.LastNames {
		if !slices.ContainsFunc(w.Mounts, func(mount step.Place) bool { return placeName(mount) == name }) {
			return false
		}
	}
	return !slices.ContainsFunc(w.Mounts, func(mount step.Place) bool {
		// Text ends a path at a space, for one.
		return t.avoids(mount.Path) || t.avoids(path.Clean(plainPart(mount.Path)))
	})
}

func (t Terms) avoids(mount string) bool {
	if mount == "/" { // no search of text would find it
		return len(t.Avoid) > 0
	}
	found := t.Avoid.has(mount, onTheWay)
	for at := mount; at != "/" && !found; at = path.Dir(at) {
		found = t.Avoid.has(at, Node) || t.Avoid.has(Shape(at), shaped)
	}
	return found
}

func (o Outline) has(path string, sight Sight) bool {
	_, found := slices.BinarySearch(o, hashSight(path, sight))
	return found
}

// appendAvoided adds a clean absolute path, which was seen as Node or as shaped, or is only onTheWay.
func appendAvoided(hashes []uint32, absolute string, sight Sight) []uint32 {
	if absolute == "/" || absolute == temporaryDirectory { // every step has them, and none a mount there
		return hashes
	}
	hashes = append(hashes, hashSight(absolute, sight))
	for end := strings.LastIndexByte(absolute, '/'); end > 0; end = strings.LastIndexByte(absolute[:end], '/') {
		hashes = append(hashes, hashSight(absolute[:end], onTheWay))
	}
	return hashes
}

func layoutOf(w *step.Workspace) string { return strings.Join(w.Spellings().Relative(), "\x00") }
