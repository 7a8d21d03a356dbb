// Package plan defines the steps that build the fake monorepo. The toolchain's generators write them
// as recipes, and the oracle predicts their results.
//
// Every file has one path, the same in the source tree, in the step that writes it and in each step
// that reads it. Names and paths are plain ASCII that needs no escaping.
package plan

import (
	"path"
	"strconv"
	"time"
)

// Fixed paths in the source tree and in a generator's working directory.
const (
	ToolPath      = "tool"
	WorkspacePath = "WORKSPACE"
	RevisionPath  = "REVISION"
	ModuleFile    = "BUILD"
	CoreHeaders   = "core/include"
	RecipePath    = "generated.json"
)

// Verb says what a step does.
type Verb string

// The verbs of the toolchain. Configure, Schema and Stubs are generators, each inside the one before.
const (
	Group     Verb = "" // merges its inputs and starts no process
	Configure Verb = "configure"
	Schema    Verb = "schema"
	Stubs     Verb = "stubs"
	Parse     Verb = "parse"
	Compile   Verb = "compile"
	Archive   Verb = "archive"
	Link      Verb = "link"
	Test      Verb = "test"
	Summary   Verb = "summary"
	Release   Verb = "release"
)

// Recipe is a set of steps, each after those that it needs, and the outputs that it offers.
type Recipe struct {
	Steps   []Step
	Outputs []Offer
}

// Offer is a named output of a recipe: the reference From, which gives the file at Path.
type Offer struct{ Name, From, Path string }

// Step is one step. All but a Group also take the tool as an input.
type Step struct {
	Name     string
	Verb     Verb
	Duration time.Duration
	Memory   int  // the bytes that it holds while it runs
	Flaky    bool // some of its runs fail
	Inputs   []Input
	// Outputs are the files that it writes. A generator's are the sources of its recipe.
	Outputs []Output
	// Generates is the recipe of a Schema or Stubs step.
	Generates *Recipe
}

// Input is a file or directory at Path. It is local if From, a reference, is empty.
type Input struct{ Path, From string }

// Output is a file that a step writes.
type Output struct {
	Name, Path string
	Size       int
}

// Module is a directory of sources that make one archive. Its parent directory is its area.
type Module struct {
	Dir     string
	Sources []string // file names
	Uses    []string // other modules whose headers it includes
	Program []string // if it links a program: the modules in it
}

// Headers is the directory that holds the headers of a module or an area.
func Headers(dir string) string { return dir + "/include" }

// SchemaPath is the file from which an area's stub library is generated.
func SchemaPath(area string) string { return area + "/schema.idl" }

// Root returns the recipe that configure writes, for modules that are sorted by directory.
func (s Settings) Root(modules []Module) *Recipe {
	count := 1
	for _, module := range modules {
		count += len(module.Sources) + 4
	}
	steps := make([]Step, 0, count)
	for i, module := range modules {
		if area := path.Dir(module.Dir); i == 0 || area != path.Dir(modules[i-1].Dir) {
			steps = append(steps, s.SchemaStep(area))
		}
		steps = s.appendModule(steps, module)
	}
	var stamps []Input
	var programs []string
	app := Offer{Name: "app"}
	for _, module := range modules {
		if len(module.Program) == 0 {
			continue
		}
		link := s.link(module)
		steps = append(steps, link)
		stamps = append(stamps, Input{link.Name + ".stamp", link.Name + "^stamp"})
		if app.From == "" {
			app.From, app.Path = link.Name+"^out", link.Name
		}
		programs = append(programs, link.Name)
	}
	for i := 0; s.TestSeconds > 0 && i < len(programs); i++ {
		steps = s.appendTests(steps, programs[i], len(programs)-1-i)
		stamps = append(stamps, outputOf(steps[len(steps)-1].Name))
	}
	release := s.step(Release, "release", stamps)
	if s.PackageScale > 0 {
		release.Duration = s.packageTime()
	}
	steps = append(steps, release)
	return &Recipe{Steps: steps, Outputs: []Offer{app, {"release", "release^out", "release"}}}
}

// step makes a step whose one output is at the path that is also its name.
func (s Settings) step(verb Verb, name string, inputs []Input) Step {
	return Step{Name: name, Verb: verb, Duration: s.duration(verb, name), Memory: s.memory(name), Inputs: inputs,
		Outputs: []Output{{"out", name, s.size(verb, name)}}}
}

func outputOf(name string) Input { return Input{name, name + "^out"} }

func (s Settings) appendModule(steps []Step, module Module) []Step {
	headers := Step{Name: module.Dir + "/headers", Verb: Group, Inputs: []Input{
		{Path: CoreHeaders}, {Path: Headers(path.Dir(module.Dir))}, {Path: Headers(module.Dir)}}}
	for _, used := range module.Uses {
		headers.Inputs = append(headers.Inputs, Input{Path: Headers(used)})
	}
	steps = append(steps, headers)
	included := Input{".", headers.Name + "^out"}
	objects := make([]Input, len(module.Sources))
	for i, name := range module.Sources {
		source := module.Dir + "/" + name
		compile := s.step(Compile, source+".o", []Input{included, {Path: source}})
		steps = append(steps, compile)
		objects[i] = outputOf(compile.Name)
	}
	return append(steps, s.step(Archive, module.Dir+"/lib.a", objects))
}

// link makes a step with five outputs.
func (s Settings) link(module Module) Step {
	area := path.Dir(module.Dir)
	inputs := []Input{{area + "/stubs.a", area + "/schema^out^gen^lib"}}
	for _, part := range module.Program {
		inputs = append(inputs, outputOf(part+"/lib.a"))
	}
	link := s.step(Link, module.Dir+"/program", inputs)
	for _, name := range []string{"debug", "map", "symbols", "stamp"} {
		file := link.Name + "." + name
		size := s.size(Release, file)
		if name == "stamp" {
			size += int(s.PackageScale*(1<<20)) &^ 1 // see Compresses
		}
		link.Outputs = append(link.Outputs, Output{name, file, size})
	}
	return link
}

// SchemaStep returns an area's generator. Its recipe parses the schema and offers StubsStep's recipe.
func (s Settings) SchemaStep(area string) Step {
	name, schema := area+"/schema", []Input{{Path: SchemaPath(area)}}
	stubs := s.StubsStep(area)
	return Step{Name: name, Verb: Schema, Duration: s.duration(Schema, name), Inputs: schema,
		Generates: &Recipe{
			Steps:   []Step{s.step(Parse, area+"/schema.ir", schema), stubs},
			Outputs: []Offer{{"gen", stubs.Name + "^out", RecipePath}},
		}}
}

// StubsStep returns the generator that writes an area's stub sources and the recipe that compiles them.
func (s Settings) StubsStep(area string) Step {
	const sources = 6
	name := area + "/stubs"
	stubs := Step{Name: name, Verb: Stubs, Duration: s.duration(Stubs, name),
		Inputs: []Input{outputOf(area + "/schema.ir")}}
	var steps []Step
	var objects []Input
	for i := range sources {
		source := name + strconv.Itoa(i) + ".c"
		stubs.Outputs = append(stubs.Outputs, Output{Path: source, Size: s.size(Stubs, source)})
		steps = append(steps, s.step(Compile, source+".o", []Input{{Path: source}}))
		objects = append(objects, outputOf(source+".o"))
	}
	archive := s.step(Archive, name+".a", objects)
	stubs.Generates = &Recipe{Steps: append(steps, archive),
		Outputs: []Offer{{"lib", archive.Name + "^out", archive.Name}}}
	return stubs
}
