// Package generator translates a whole ninja build, inside a generator step, into a recipe that needs no client.
//
// That step's machine is the builders', so every edge is a step, and gets all that the generator has. Package offline
// is what those steps run. The translation reads the manifest and the compilers, and none of the sources' text.
package generator

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"unicode/utf8"

	"github.com/quarrylabs/quarry/internal/goal"
	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/ninja/command"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
	"github.com/quarrylabs/quarry/internal/ninja/offline"
	"github.com/quarrylabs/quarry/internal/ninja/translate"
	"github.com/quarrylabs/quarry/internal/sandbox"
	"github.com/quarrylabs/quarry/internal/step"
)

const notUTF8 = "is not UTF-8, as all text in a recipe must be"

const noBytecode = "PYTHONDONTWRITEBYTECODE"

// With these, "quarry init" stops the clock while a project is configured, at the time of all sources. Edges and tests
// keep the real one, as under ninja, unless the user chooses another date.
const (
	DateVariable = "SOURCE_DATE_EPOCH"
	FixedDate    = "946684800"
)

// A Project is a freshly configured build directory, and what to make of it.
type Project struct {
	Dir      string // with no link in it
	Graph    *manifest.Graph
	Targets  []string
	Together []string // for each group of edges, its patterns, with commas between
	Platform string

	Regenerators map[*manifest.Edge]bool   // the edges that write the manifest, which have had their turn
	Logged       []string                  // the outputs that ninja has built, sorted
	Outdated     func(*manifest.Edge) bool // by the times of its files
}

// A Translation is a build on its way to a recipe.
type Translation struct {
	Project
	goal       goal.Goal
	targets    []*manifest.Node
	inAll      []bool  // by edge; only for the goal Tests
	forTests   []bool  // likewise: those, and the edges of the tests' programs
	units      []*unit // each after those that the manifest has it need
	unitOf     map[*manifest.Edge]*unit
	tools      *tools
	translator *translate.Translator
	dirs       map[string]string // see locate
	commands   []string          // by edge, once they are wanted

	env    map[string]string
	umask  int
	limits []string // see offline.Run

	plan  offline.Plan
	steps []*translate.Step // in the plan's order
	runs  map[*translate.Step]offline.Run
	waits map[string]int // see waitFor

	callsMeson    bool // some edge needs its private records
	asksPrograms  bool // see goal.Graph
	hasFixedTests bool // as under Meson, which lists them when it configures
	rehearsal     offline.Rehearsal
}

// Translate changes nothing. Each of its errors is a fault of the project or of the request.
func Translate(p Project) (x *Translation, err error) {
	x = &Translation{
		Project: p, dirs: map[string]string{}, runs: map[*translate.Step]offline.Run{}, waits: map[string]int{},
		commands: make([]string, len(p.Graph.Edges)),
		translator: translate.New(&step.Workspace{Dir: p.Dir, Mounts: []step.Place{
			{Name: offline.BuildMount, Path: step.DefaultDir}, {Name: offline.PartsMount, Path: offline.PartsDir},
		}}, p.Platform),
	}
	if !step.Within(p.Dir, step.DefaultDir) {
		return nil, fmt.Errorf("the build directory %s is outside %s, which is all that a generator can hand on",
			p.Dir, step.DefaultDir)
	} else if !utf8.ValidString(p.Dir) {
		return nil, fmt.Errorf("the path %q %s", p.Dir, notUTF8)
	}
	if err := x.readSurroundings(); err != nil {
		return nil, err
	}
	if err := x.chooseTargets(); err != nil {
		return nil, err
	}
	x.tools = newTools(x)
	if err = x.findUnits(); err == nil && x.goal.Kind == goal.Headers {
		err = x.narrowToHeaders()
	}
	if err != nil {
		return nil, err
	}
	x.orderCompiles()
	for _, u := range x.units {
		if err := x.add(u); err != nil {
			return nil, err
		}
	}
	x.markPackers()
	x.markKeepers()
	x.markCompanions()
	return x, nil
}

func (x *Translation) readSurroundings() (err error) {
	x.env = map[string]string{noBytecode: "1"} // edges that share a module would each write its cache
	for _, variable := range os.Environ() {
		name, value, _ := strings.Cut(variable, "=")
		if x.env[name] = value; !utf8.ValidString(variable) {
			return fmt.Errorf("the variable %q %s", name, notUTF8)
		}
	}
	delete(x.env, offline.RecordVariable) // it is among the parts
	if delete(x.env, goal.Variable); x.env[DateVariable] == FixedDate {
		delete(x.env, DateVariable)
	}
	x.umask = syscall.Umask(0)
	syscall.Umask(x.umask)
	x.limits, err = offline.GeneratorsLimits()
	for _, variable := range step.DefaultEnv {
		if value, set := x.env[variable.Name]; !set {
			x.limits = append(x.limits, "unset "+variable.Name)
		} else if value == variable.Value {
			delete(x.env, variable.Name)
		}
	}
	return err
}

func (x *Translation) surroundings() offline.Run {
	return offline.Run{Umask: x.umask, Limits: x.limits}
}

// locate returns the absolute path of one in the manifest. It follows the links that exist, but none at the end.
func (x *Translation) locate(name string) string {
	if !path.IsAbs(name) {
		name = x.Dir + "/" + name
	}
	dir, base := path.Split(name)
	if _, known := x.dirs[dir]; !known {
		found, err := filepath.EvalSymlinks(dir)
		if err != nil { // the build has yet to make it
			found = x.locate(strings.TrimSuffix(dir, "/"))
		}
		x.dirs[dir] = found
	}
	return path.Join(x.dirs[dir], base)
}

// exists asks for no size, which a workspace generator would then depend on.
func (x *Translation) exists(name string) bool {
	return syscall.Access(x.locate(name), syscall.F_OK) == nil
}

func (x *Translation) command(edge *manifest.Edge) string {
	if x.commands[edge.ID] == "" {
		x.commands[edge.ID] = edge.Command()
	}
	return x.commands[edge.ID]
}

// add puts a unit in the plan, after those that it needs.
func (x *Translation) add(u *unit) error {
	if u.added {
		return nil
	}
	var needs []int
	for _, need := range slices.Concat(u.needs, u.waits) {
		if err := x.add(need); err != nil {
			return err
		}
		needs = append(needs, need.index)
	}
	if len(u.waits) > 1 {
		needs = append(needs[:len(u.needs):len(u.needs)], x.waitFor(needs[len(u.needs):]))
	}
	for _, edge := range u.edges {
		if err := x.check(edge, u.together); err != nil {
			return fmt.Errorf("%s: %s cannot be a step of a recipe, since %w", edge.Position, edge.Name(), err)
		}
	}
	name := u.edges[len(u.edges)-1].Name()
	s, edge := &translate.Step{Output: name}, offline.Edge{Name: name, Needs: needs}
	run := x.surroundings()
	run.Name, run.Timeless = name, !u.together && x.hasPrecompiledHeader(u.edges[0])
	run.ComparesTimes = run.Timeless && !x.namesClang(u.edges[0])
	switch edge.Phony = !slices.ContainsFunc(u.edges, x.hasWork); {
	case edge.Phony:
	case u.together:
		s.Text, edge.Group = offline.GroupCommand, x.group(u)
	default:
		x.fill(u, s, &run)
		edge.Plain, edge.Outputs = run.Plain, run.Outputs
		edge.Others = slices.DeleteFunc(slices.Clone(s.AlsoWrites), func(file string) bool {
			return slices.Contains(s.Discard, file)
		})
	}
	if run.Varies = slices.ContainsFunc(u.edges, x.compilerVaries); !edge.Phony && !edge.Plain {
		x.readSigns(u, &run)
		_, harmless := onlyPacks(s.Text)
		run.Understood = u.job != nil || harmless || run.Timeless
	} else if edge.Plain {
		u.usesCaches = searchesCaches(s.Text)
	}
	s.Env, x.runs[s] = x.env, run
	u.added, u.index = true, x.push(s, edge)
	return nil
}

// push returns the index that an edge gets in the plan.
func (x *Translation) push(s *translate.Step, edge offline.Edge) int {
	for _, need := range edge.Needs {
		s.Needs = append(s.Needs, x.steps[need])
	}
	x.steps, x.plan.Edges = append(x.steps, s), append(x.plan.Edges, edge)
	return len(x.steps) - 1
}

// waitFor returns a phony edge for the generated files that many compiles wait for alike.
func (x *Translation) waitFor(needs []int) int {
	name := "|" + offline.Key(fmt.Sprint(needs))
	if _, known := x.waits[name]; !known {
		x.waits[name] = x.push(&translate.Step{Output: name}, offline.Edge{Name: name, Needs: needs, Phony: true})
	}
	return x.waits[name]
}

// fill describes a unit of one edge.
func (x *Translation) fill(u *unit, s *translate.Step, run *offline.Run) {
	edge := u.edges[0]
	s.Text, s.Rspfile, s.RspfileContent = x.command(edge), edge.Rspfile(), edge.RspfileContent()
	if run.Compiles = u.compiles; edge.Deps() == "gcc" {
		run.Depfile = edge.Depfile()
	}
	files, dirs, linked := x.filesOf(edge), map[string]bool{}, x.passesLink(run.Depfile) || x.passesLink(s.Rspfile)
	for i, name := range namesOf(edge) { // an earlier edge may have removed a directory, or a link to it
		if x.passesLink(name) {
			dirs[path.Dir(x.absolute(name))], linked = true, true
		} else {
			dirs[path.Dir(files[i])] = true
		}
	}
	delete(dirs, x.Dir)
	s.Directories = slices.Sorted(maps.Keys(dirs))
	// An output that exists may keep its mode, and a link may lead elsewhere by the edge's turn.
	if u.job != nil && !u.job.Copies && x.umask == sandbox.Umask && !slices.ContainsFunc(files, x.exists) && !linked {
		run.Plain, run.Outputs, run.Limits = true, files, offline.PlainLimits(run.Limits)
		run.ComparesTimes = slices.ContainsFunc(u.job.Calls, func(call command.Call) bool {
			return call.Compiler != nil && !call.Compiler.Clang && len(call.Compiler.Sources) > 0 // Clang goes by inodes
		})
		for _, name := range u.job.Writes {
			if file := x.locate(name); !slices.Contains(files, file) {
				s.AlsoWrites = append(s.AlsoWrites, file)
			}
		}
		if run.Depfile != "" && step.Within(x.locate(run.Depfile), step.DefaultDir) {
			s.Discard = []string{x.locate(run.Depfile)}
		}
		if run.Fleeting = s.Discard; s.Rspfile != "" && step.Within(x.locate(s.Rspfile), step.DefaultDir) {
			run.Fleeting = append([]string{x.locate(s.Rspfile)}, s.Discard...)
		}
		// The builder makes even those that exist, which is quicker than the overlay's copying them.
		s.NewDirectories, s.Directories = s.Directories, nil
		if call := u.job.Calls[0]; len(u.job.Calls) == 1 && call.Tool == command.Driver && call.Output+s.Rspfile == "" {
			s.Words = command.Parse(s.Text)[0].Words // the job has dropped any launcher
		}
	}
}

// absolute is locate without following any link.
func (x *Translation) absolute(name string) string {
	if path.IsAbs(name) {
		return path.Clean(name)
	}
	return path.Join(x.Dir, name)
}

func (x *Translation) passesLink(name string) bool {
	return name != "" && x.locate(name) != x.absolute(name)
}

// namesOf returns an edge's outputs, and a depfile that stays.
func namesOf(edge *manifest.Edge) (names []string) {
	for _, output := range edge.AllOutputs() {
		names = append(names, output.Path)
	}
	if depfile := edge.Depfile(); depfile != "" && edge.Deps() == "" {
		names = append(names, depfile)
	}
	return names
}

// filesOf returns the absolute paths of those.
func (x *Translation) filesOf(edge *manifest.Edge) (files []string) {
	for _, name := range namesOf(edge) {
		files = append(files, x.locate(name))
	}
	return files
}

var tarUpdates = lazy.Regexp(
	`(^|[\s;&|(/])tar\s+(-?[afhjJvz]*u[afhjJvz]*|([^;&|]*\s)?(-[ahjJvz]*u[afhjJvz]*|--update))\s`)

// check returns why no step can run an edge.
func (x *Translation) check(edge *manifest.Edge, together bool) error {
	if !utf8.ValidString(edge.Name()) {
		return errors.New("its name " + notUTF8)
	} else if !x.hasWork(edge) {
		return nil
	}
	text, files := x.command(edge), x.filesOf(edge)
	err := offline.CheckProcessor([]string{text, edge.RspfileContent()}, func(name string) string {
		if name == edge.Rspfile() {
			return ""
		}
		return x.locate(name)
	})
	if err != nil {
		return err
	}
	for _, file := range files {
		if !step.Within(file, step.DefaultDir) {
			return fmt.Errorf("it writes %s, outside the project", file)
		}
	}
	for _, output := range edge.AllOutputs() {
		if _, built := slices.BinarySearch(x.Logged, output.Path); built && x.exists(output.Path) {
			return fmt.Errorf("%s is left from a build, and steps would take it for a source; configure a fresh directory",
				output.Path)
		}
	}
	switch {
	case !utf8.ValidString(strings.Join(append(files, text, edge.Rspfile(), edge.RspfileContent(), edge.Depfile()), " ")):
		return errors.New("its command or a path of its outputs " + notUTF8)
	case edge.Generator() && !x.Outdated(edge) && followsRestat(edge):
		return errors.New("ninja may skip it after an edge with restat; remove its outputs before the translation")
	case together:
		return nil
	case edge.Dyndep != nil:
		return errors.New("it has a dyndep file; with those whose files it may use, " + offline.RunTogether)
	case edge.Console() && !x.isGoal(edge):
		return errors.New("it is in the console pool; leave it out of the targets, or name it with --together")
	case tarUpdates().MatchString(text):
		return errors.New("it updates an archive by the times of files; with those that write them, " + offline.RunTogether)
	}
	return nil
}

// hasWork reports whether ninja would run a command for an edge. Even with no log, it skips a generator whose
// outputs are new enough.
func (x *Translation) hasWork(edge *manifest.Edge) bool {
	return !edge.Phony && !x.Regenerators[edge] && x.isStale(edge) && x.command(edge) != ""
}

func (x *Translation) isStale(edge *manifest.Edge) bool {
	switch {
	case edge.Phony && len(edge.AllInputs()) == 0:
		return !x.exists(edge.Name())
	case !edge.Phony && !x.Regenerators[edge] && (!edge.Generator() || x.Outdated(edge)):
		return true
	}
	return slices.ContainsFunc(slices.Concat(edge.Inputs, edge.Implicit), func(input *manifest.Node) bool {
		return input.Producer != nil && x.isStale(input.Producer)
	})
}

// followsRestat reports whether an edge may be stale only by one that then leaves its outputs as they are.
func followsRestat(edge *manifest.Edge) bool {
	return slices.ContainsFunc(slices.Concat(edge.Inputs, edge.Implicit), func(input *manifest.Node) bool {
		maker := input.Producer
		return maker != nil && (maker.Restat() || (maker.Phony || maker.Generator()) && followsRestat(maker))
	})
}

// hasPrecompiledHeader reports whether an edge makes or takes a file of Clang's that holds the times of headers, and
// is refused if they differ. GCC's have one ending, which Clang takes too.
func (x *Translation) hasPrecompiledHeader(edge *manifest.Edge) bool {
	return slices.ContainsFunc(slices.Concat(edge.AllOutputs(), edge.AllInputs()), func(node *manifest.Node) bool {
		ending := path.Ext(node.Path)
		return ending == ".pch" || ending == ".pcm" || ending == ".gch" && x.namesClang(edge)
	})
}

func (x *Translation) namesClang(edge *manifest.Edge) bool {
	return slices.ContainsFunc(strings.Fields(x.command(edge)), func(word string) bool {
		return strings.Contains(path.Base(word)+" "+path.Base(x.tools.Program(word)), "clang")
	})
}
