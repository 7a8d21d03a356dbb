package observe

import (
	"path"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/step"
)

// Heed adds a finding to the record of a run in w. It holds its path unless its own mounts meet its terms.
func (r *Record) Heed(w *step.Workspace, found Finding) {
	r.Avoid = newOutline(append(r.Avoid, found.Avoid...))
	if r.HoldsPath = r.HoldsPath || found.Holds || len(r.Avoid) > maxAvoided || !r.Fits(w); r.HoldsPath {
		r.Avoid, r.Layout, r.LastNames = nil, "", nil
	}
}

// HeedTexts is Heed for a run's command, in which only the mounts' own paths move, and for the findings in all of its files.
func (r *Record) HeedTexts(command *step.Command, findings []Finding) {
	w := command.Workspace
	text, spellings := textOf(command), w.Spellings()
	if slices.ContainsFunc(spellings.Relative(), func(way string) bool { return strings.Contains(text, way) }) {
		r.Layout = layoutOf(w)
	}
	fixed := spellings.Blank(text)
	var made Pieces
	seen := (&Search{role: Source, names: lastNames(w)}).In(fixed).Seen
	for _, variable := range step.DefaultEnv {
		fixed += "\n" + variable.Value
	}
	all := (&Search{role: Source}).In(fixed)
	for _, found := range findings {
		all.Holds, all.Avoid = all.Holds || found.Holds, append(all.Avoid, found.Avoid...)
		made.add(found.Made)
		seen.add(found.Seen)
	}
	r.LastNames = keptNames(made, seen)
	all.Avoid = newOutline(all.Avoid)
	all.Holds = all.Holds || command.PinsMounts() || r.entersUntold(w, text) || r.straysUntold(w, all.Avoid, unseen(made.beside, seen.beside))
	r.Heed(w, all)
}

func textOf(command *step.Command) string {
	texts := slices.Clone(command.Run)
	for _, variable := range command.Env {
		texts = append(texts, variable.Value)
	}
	return strings.Join(texts, "\n")
}

// entersUntold reports whether the run looked into a mount that its command does not lead to. It has then pieced the path together.
func (r *Record) entersUntold(w *step.Workspace, command string) bool {
	return slices.ContainsFunc(w.Mounts, func(mount step.Place) bool {
		alone := step.Workspace{Mounts: []step.Place{mount}, Dir: w.Dir}
		if step.Within(w.Dir, mount.Path) || alone.Spellings().HeldBy([]byte(command)) {
			return false
		}
		isBelow := func(inTree string) bool { return strings.HasPrefix(inTree, mount.Name+"/") }
		return slices.ContainsFunc(r.Temporary, isBelow) || slices.ContainsFunc(r.Looks, func(look Look) bool {
			return isBelow(look.Path) || look.Path == mount.Name && look.Sight != Node
		})
	})
}

// straysUntold reports whether the run looked beside a mount, or beside one of its parents, at a path that no text
// names, or wrote such a path. It has then made that from the mount's own, as a search upwards does.
func (r *Record) straysUntold(w *step.Workspace, named Outline, written []string) bool {
	strays := func(absolute string) bool {
		for !w.Above(path.Dir(absolute)) {
			absolute = path.Dir(absolute)
		}
		if dir := path.Dir(absolute); dir == "/" || dir == temporaryDirectory || dir == "/dev" { // every step has those
			return false
		}
		absolute = path.Clean(plainPart(absolute))
		return !named.has(absolute, Node) && !named.has(absolute, onTheWay)
	}
	return slices.ContainsFunc(slices.Concat(r.Outside, written), strays) || slices.ContainsFunc(r.Looks, func(look Look) bool {
		absolute, inRoot := rooted(w, look.Path)
		return inRoot && strays(absolute)
	})
}

// rooted returns where a path of the input tree appears, if it lies in the step's own root.
func rooted(w *step.Workspace, inTree string) (absolute string, _ bool) {
	absolute, found := strings.CutPrefix(inTree, w.Root)
	return absolute, found && path.IsAbs(absolute)
}
