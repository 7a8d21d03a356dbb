// Package offline is what the steps of a translated recipe run, so that together they leave what ninja would.
//
// A layer holds the bytes that a step wrote. Under ninja an edge also finds the removals, modes, times and hard links
// of those before it. So each step has a second mount, at PartsDir, in which it notes those for the steps that follow.
// One more step fails if two edges that nothing orders have written one file.
package offline

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// The two mounts, and what the second holds.
const (
	BuildMount = "build" // the generator's working directory
	PartsMount = "parts"
	PartsDir   = "/.quarry"

	ProgramFile = "quarry"
	PlanFile    = "plan.json"
	// TempDir is a copy of what the generator and the edges have handed on in /tmp.
	TempDir = "tmp"
	// DatesDir has a dateNote for each file with a chosen date, which a compile gets if its preprocessor prints a time.
	DatesDir = "dates"

	notesDir    = "notes"    // those of each edge that is not plain
	removalsDir = "removals" // a file for each path that was removed: the path, or nothing once it is back
)

// LayersDir is the input of the last step that has the layer of each edge, under its Key.
const LayersDir = "layers"

// A Plan is the graph of a translation.
type Plan struct {
	// Generator is what the generator has done that the steps' inputs do not show.
	Generator []Change
	// Disguised are the files in the project that it has changed in no way but their bytes.
	Disguised []Path `json:",omitempty"`
	// System describes the generator's.
	System string
	// TempMode is that of /tmp itself, as the generator left it.
	TempMode fs.FileMode
	// Watched says that the generator has called Watch.
	Watched bool `json:",omitempty"`
	// Own are the files of the translation itself, which ninja's edges would not find.
	Own   []string
	Edges []Edge // each after its Needs
}

// An Edge is one of the manifest's.
type Edge struct {
	Name  string
	Needs []int `json:",omitempty"`
	Phony bool  `json:",omitempty"`
	// Plain says that it only compiles, links or archives. So it neither minds modes and times, nor leaves more than bytes.
	Plain   bool     `json:",omitempty"`
	Outputs []string `json:",omitempty"` // absolute; only if it is plain
	Others  []string `json:",omitempty"` // likewise: what its command says that it leaves too, as a linker's map
	Group   *Group   `json:",omitempty"` // if it stands for several
}

// Key returns a file name for a text.
func Key(text string) string { return content.Sum([]byte(text)).Hex()[:32] }

// A Path is absolute. It keeps bytes that are not UTF-8 in JSON.
type Path string

// MarshalText implements encoding.TextMarshaler.
func (p Path) MarshalText() ([]byte, error) { return strconv.AppendQuote(nil, string(p)), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Path) UnmarshalText(text []byte) error {
	plain, err := strconv.Unquote(string(text))
	*p = Path(plain)
	return err
}

func readJSON(file string, value any) error {
	data, err := os.ReadFile(file)
	if err != nil {
		return err
	}
	return json.Unmarshal(data, value)
}

func writeJSON(file string, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return os.WriteFile(file, data, 0o666)
}

// removeOwn takes the directory that has the BuildMount.
func removeOwn(files []string, root string) error {
	for _, own := range files {
		if err := os.RemoveAll(moved(own, root)); err != nil {
			return err
		}
	}
	return nil
}

// moved returns where a path of the BuildMount is, if that is at root.
func moved(path, root string) string { return root + strings.TrimPrefix(path, step.DefaultDir) }

// ancestors marks the edges that one needs at any remove.
func (p *Plan) ancestors(edge int) []bool {
	marked := make([]bool, edge)
	for i := edge; i >= 0; i-- {
		if i == edge || marked[i] {
			for _, need := range p.Edges[i].Needs {
				marked[need] = true
			}
		}
	}
	return marked
}

// An act is what an edge has done to a path.
type act uint8

const (
	wrote     act = iota
	overwrote     // as one of a plain edge's Others; of several, ninja too leaves any one
	removed
	linked
	touched // it may have changed only the time
	setDirectorysMode
	needsDirectory
)

// clashes reports whether the order of two acts matters.
func (a act) clashes(other act) bool {
	if a == setDirectorysMode || other == setDirectorysMode {
		return a == other
	} else if a == touched || other == touched {
		return a == linked || other == linked
	}
	return a != other || a == wrote
}

// writers finds edges whose order would decide what a path holds, and which have no order.
type writers struct {
	*Plan
	byPath map[Path]*[needsDirectory + 1][]int
}

func newWriters(plan *Plan) *writers {
	return &writers{plan, map[Path]*[needsDirectory + 1][]int{}}
}

// add takes the acts of the edges in the plan's order.
func (w *writers) add(edge int, acts map[Path]act) error {
	var ancestors []bool
	var clash Path
	var rival int
	for path, own := range acts {
		if w.byPath[path] == nil {
			w.byPath[path] = new([needsDirectory + 1][]int)
		}
		for kind, others := range w.byPath[path] {
			if !own.clashes(act(kind)) {
				continue
			}
			for _, other := range others {
				if ancestors == nil {
					ancestors = w.ancestors(edge)
				}
				if !ancestors[other] && path > clash { // the same one in each run, and a file before its directory
					clash, rival = path, other
				}
			}
		}
		w.byPath[path][own] = append(w.byPath[path][own], edge)
	}
	if clash != "" {
		return fmt.Errorf("the edges %s and %s both change %s, and neither waits for the other; "+
			"make one depend on the other, or %s", w.Edges[rival].Name, w.Edges[edge].Name, clash, RunTogether)
	}
	return nil
}
