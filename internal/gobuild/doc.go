// Package gobuild builds a Go module with a step for each package, program and test.
//
// [Setup] writes the recipe of "quarry init", which has two generators. Both are workspace steps, and neither reads a
// Go file, so an edit of a function runs neither again.
//
//   - [Survey] lists the project and reads its go.mod and go.sum. Its recipe fetches the modules, and has steps that
//     reduce the sources to an [Outline]: what the go command reads to decide what to run.
//   - [Plan] lays the outline out as a project, and asks go what it would run there, with the flag -n.
//     Each action of that script becomes a task, which [Perform] carries out in a step, on the real sources.
//     It runs once for the programs, and once for the tests.
//
// A program holds a build ID, which is a hash over the IDs of all its packages. With GODEBUG=gocachehash=1, go prints
// the text that it hashes for each. A task has that text, with gaps for the hashes of files and archives.
//
// What a script does not say exactly is left to go itself, in a step whose cache is filled with the archives of the
// other steps. That is a package with cgo, a program with a profile, and a link for another system.
//
// See journal/go-packages.md.
package gobuild

// Verb is the hidden command of quarry that the steps run.
const Verb = "go-step"

// The inputs of steps, by their names below top.
const (
	top          = "/build/"
	programInput = "quarry"
	sourcesInput = "sources" // the project, for a generator
	projectInput = "project" // the project, where go and the tools find it
	modulesInput = "modules" // GOMODCACHE
	gorootInput  = "goroot"  // only if it is not that of the builder
	outlineInput = "outline"
	taskInput    = "task.json"
)

// Options are what the generators are told on their command line.
type Options struct {
	Dir      string // of the go.mod or go.work, relative to the sources
	Version  string // of go
	Platform string
	Name     string // of a program in Dir itself
	Tests    bool   // plan them, and not the programs
	Choice   string // among those, as JSON; empty for the verdict of "go test"
}
