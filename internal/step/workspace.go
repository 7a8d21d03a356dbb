package step

import (
	"encoding/binary"
	"path"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
)

const (
	// DefaultDir is the working directory, and where the input tree appears if there are no mounts.
	DefaultDir = "/build"
	// WorkspaceOutput names the one output of a workspace step: all that it created or changed.
	WorkspaceOutput = "out"
)

const (
	exactDomain    = "quarry exact family 1\n"
	portableDomain = "quarry portable family 1\n"
	matchDomain    = "quarry match 1\n"
)

// maxGeneralisingWork bounds the size of a command times that of its spellings. Each byte may
// be compared with every spelling, and a token can be a hundred times as long as its path.
const maxGeneralisingWork = 64 << 20

// A Workspace makes a step see its input tree at chosen paths, and has the builder
// record what it looked at, so that its result can serve for other trees too.
type Workspace struct {
	Mounts []Place // sorted by name; none lies in another
	Dir    string  // the working directory: absolute, clean, and in one of Places
	// Portable lets checkouts at other paths share a run: in a second checkout of GLib, 146 of 1,431 edges ran. It is
	// off unless a recipe asks, since most other commands than compiles then run twice, and a test for one path cannot
	// be seen. See journal/bugs/portable-part-of-a-path.md, and journal/ninja-projects.md for the figure.
	Portable bool // the result may serve at other mount paths, unless it is seen to hold them
	// Root, if set, names the top-level directory of the input tree that appears at /, in place of the system image.
	Root string

	// These have absolute paths in the mounts. A portable workspace has none of them.
	Directories []string // made before the run, as far as no link is on the way
	Discard     []string // files that are left out of WorkspaceOutput
	Wrapper     Wrapper
}

// A Wrapper starts a step's command in the few runs that need more than that. See journal/cost-of-an-edge.md.
type Wrapper struct {
	Run       []string // the words before the command's; none if there is no wrapper
	IfPresent []string // it is used if the inputs have one of these paths, or a link on the way to it
	IfTwins   bool     // it is used, with TwinsVariable, after a run that may have taken two equal files for one
}

// TwinsVariable is set for the run that follows one with twins: see observe.MayConfuse.
const TwinsVariable = "QUARRY_TWINS"

// A Place says where a top-level directory of the input tree appears.
type Place struct{ Name, Path string }

// Places returns the mounts. If there are none, it returns the root, named ".", at DefaultDir.
func (w *Workspace) Places() []Place {
	if len(w.Mounts) == 0 {
		return []Place{{".", DefaultDir}}
	}
	return w.Mounts
}

// InTree returns the path in the input tree that appears at a clean absolute path.
func (w *Workspace) InTree(absolute string) (string, bool) {
	for _, place := range w.Places() {
		if Within(absolute, place.Path) {
			return path.Join(place.Name, absolute[len(place.Path):]), true
		}
	}
	return "", false
}

// Above reports whether a clean absolute path is one of the directories on the way to a mount.
func (w *Workspace) Above(absolute string) bool {
	return slices.ContainsFunc(w.Places(), func(place Place) bool { return place.Path != absolute && Within(place.Path, absolute) })
}

// Within reports whether a clean absolute path is dir or lies below it.
func Within(absolute, dir string) bool {
	rest, found := strings.CutPrefix(absolute, dir)
	return found && (rest == "" || rest[0] == '/' || dir == "/")
}

func (w *Workspace) append(out []byte) []byte {
	out = binary.AppendUvarint(out, uint64(len(w.Mounts)))
	for _, place := range w.Mounts {
		out = appendText(appendText(out, place.Name), place.Path)
	}
	out = appendFlag(appendText(out, w.Dir), w.Portable)
	hasMore := len(w.Directories)+len(w.Discard)+len(w.Wrapper.Run) > 0
	if w.Root != "" || hasMore {
		out = appendText(out, w.Root)
	}
	if hasMore {
		for _, list := range w.lists() {
			out = binary.AppendUvarint(out, uint64(len(*list)))
			for _, text := range *list {
				out = appendText(out, text)
			}
		}
		out = appendFlag(out, w.Wrapper.IfTwins)
	}
	return out
}

func (w *Workspace) lists() [4]*[]string {
	return [...]*[]string{&w.Directories, &w.Discard, &w.Wrapper.Run, &w.Wrapper.IfPresent}
}

func (r *reader) workspace() *Workspace {
	w := new(Workspace)
	for range r.count() {
		w.Mounts = append(w.Mounts, Place{r.text(), r.text()})
	}
	w.Dir, w.Portable, w.Root = r.text(), r.number() == 1, r.text()
	for _, list := range w.lists() {
		for range r.count() {
			*list = append(*list, r.text())
		}
	}
	w.Wrapper.IfTwins = r.number() == 1
	return w
}

// Families names the runs whose results may serve a workspace step, if what they looked at is the same.
// Those of exact had this very command. Those of portable had it but for the paths of
// its mounts; it is zero unless the step is portable, and not huge. Both are zero for other steps.
func Families(command EncodedCommand, image content.Digest) (exact, portable content.Digest) {
	if !command.HasWorkspace() {
		return exact, portable
	}
	command = command.identified()
	c, err := command.Decode()
	if err != nil {
		return exact, portable
	}
	if c.Workspace.Root != "" { // it never sees the system directories
		image = WithoutSystem(image)
	}
	exact = content.Sum(append(append([]byte(exactDomain), image[:]...), command...))
	if c.Workspace.Portable && len(command)*c.Workspace.Spellings().bytes() <= maxGeneralisingWork {
		c.generalise()
		portable = content.Sum(c.Append(append([]byte(portableDomain), image[:]...)))
	}
	return exact, portable
}

// MatchKey names the runs of a family that made one record of observations, and saw the same through it.
func MatchKey(family, record, fingerprint content.Digest) content.Digest {
	var scratch [128]byte
	text := append(append(scratch[:0], matchDomain...), family[:]...)
	return content.Sum(append(append(text, record[:]...), fingerprint[:]...))
}

// PinsMounts reports whether a workspace command holds a spelling of a mount where it begins
// no path. Its portable family cannot tell that from text which only looks like one.
func (c *Command) PinsMounts() bool {
	spellings := c.Workspace.Spellings()
	pins := func(text string) bool { return spellings.HeldBy([]byte(spellings.Generalise(text))) }
	return slices.ContainsFunc(c.Run, pins) || slices.ContainsFunc(c.Env, func(v Variable) bool { return pins(v.Value) })
}

// generalise takes the paths of the mounts out of c.
func (c *Command) generalise() {
	w := c.Workspace
	spellings := w.Spellings()
	for i := range c.Run {
		c.Run[i] = spellings.Generalise(c.Run[i])
	}
	for i := range c.Env {
		c.Env[i].Value = spellings.Generalise(c.Env[i].Value)
	}
	w.Dir, _ = w.InTree(w.Dir)
	for i := range w.Mounts {
		w.Mounts[i].Path = ""
	}
}

// LapseMark is the name of a discarded file by which a step says that its entry may lapse, if its outputs are gone and
// a rerun does not bring them back. Unlike an unreproducible step, it is checked and audited. It is no field, because
// a client's translation is sealed by builders that may be a release behind.
const LapseMark = ".quarry-may-lapse"

// MayLapse reports whether e has that mark.
func (e EncodedCommand) MayLapse() bool {
	c, err := e.Decode()
	isMark := func(file string) bool { return path.Base(file) == LapseMark }
	return err == nil && c.Workspace != nil && slices.ContainsFunc(c.Workspace.Discard, isMark)
}
