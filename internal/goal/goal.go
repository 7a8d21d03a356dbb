// Package goal is what a client asks of the generator of "quarry init", and what the generated recipe answers.
//
// The user's recipe names a few targets. For anything else the client submits a copy whose generator has a Goal.
// Both ends are the same program, since the client uploads itself, so nothing here needs a version.
package goal

import (
	"encoding/json"
	"path"
)

// Variable of the generator holds its Goal. Edges do not get it, so all goals share their steps.
const Variable = "QUARRY_GOAL"

// A Kind is a sort of goal.
type Kind string

// The kinds.
const (
	Target  Kind = "target"  // one target, in place of the recipe's
	Headers Kind = "headers" // the generated files that compiles wait for
	Tests   Kind = "tests"   // "all", the programs of the tests and what may add tests, edge by edge
)

// A Goal replaces the targets of a translation.
type Goal struct {
	Kind Kind
	// Target is a name. For Tests, it is the absolute path of one more program that may list some.
	Target string `json:",omitempty"`
	// Broken names edges that have failed. No compile waits for those, unless the manifest says so.
	Broken []string `json:",omitempty"`
}

// String returns the value of Variable.
func (g Goal) String() string {
	text, _ := json.Marshal(g) // it has no field that can fail
	return string(text)
}

// Parse reads that value. An empty one gives the zero Goal.
func Parse(text string) (g Goal, err error) {
	if text != "" {
		err = json.Unmarshal([]byte(text), &g)
	}
	return g, err
}

// IsInstall reports whether a target has one of the names with which CMake and Meson install, such as "lib/install".
func IsInstall(target string) bool {
	dir, name := path.Split(target)
	return name == "install" || path.Base(dir) == "install" && (name == "strip" || name == "local")
}

// The outputs of every translation.
const (
	BuildOutput = "build-directory"
	AllTests    = "all-tests"
)

// The outputs that a goal adds to the generated recipe. No path of a manifest has a bar.
const (
	// Answer is a file of JSON: a Graph for Tests, or else a Layout.
	Answer = "|answer"
	// Result is the target's file, the installed tree, or else the build directory.
	Result = "|result"
	// Tree is the generator's working directory, as the edges leave it.
	Tree = "|tree"
)

// A Layout says where things are in the steps. Its paths are absolute.
type Layout struct {
	BuildDir string
	File     string   `json:",omitempty"` // the target's, if it stands for one
	Outside  []string `json:",omitempty"` // the outputs that are not in BuildDir
}

// A Graph has the edges of a translation, from whose layers a client puts trees together.
type Graph struct {
	// Base is the output that lies under all layers. Its name holds a hash of the rest, so a recipe that was made
	// for another graph cannot be built.
	Base  string
	Edges []Edge // each after its Needs
	// AsksPrograms says that the tests can be listed only once the project is built.
	AsksPrograms bool
	BuildDir     string
	// Programs has the files for which each name of a target stands: the program, and any link to it. They are absolute.
	Programs map[string][]string
	// Listing is the offline.Listing that all steps of the tests start from.
	Listing json.RawMessage
}

// An Edge is one step of a Graph, or a phony edge.
type Edge struct {
	Name  string // as in the plan
	Step  string `json:",omitempty"` // "" if it is phony
	Needs []int  `json:",omitempty"`
	// Waits counts the last of those, which the manifest does not give it: generated files that it might include.
	Waits int      `json:",omitempty"`
	Files []string `json:",omitempty"` // absolute: the declared outputs
	// Custom says that it may write other files too.
	Custom bool `json:",omitempty"`
	// Lists says that it is a link, after which the program only writes down its tests.
	Lists bool `json:",omitempty"`
	// Asks says that it is custom, and links or follows a program, which it may ask for tests to add to CTest's list.
	Asks bool `json:",omitempty"`
	// Extra says that "all" does not need it, but only a program that some test names, or that may list tests.
	Extra bool `json:",omitempty"`
	// Aside says that only the recipe's other targets need it. It is there for the tests that those may add.
	Aside bool `json:",omitempty"`
	// Layer and Companion are outputs of the recipe.
	Layer, Companion string `json:",omitempty"`
}
