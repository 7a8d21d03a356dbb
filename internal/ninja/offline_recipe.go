package ninja

// This file translates a whole build into a recipe that needs no client.

import (
	"bytes"
	"context"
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

	"github.com/quarrylabs/quarry/internal/ninja/command"
	"github.com/quarrylabs/quarry/internal/ninja/local"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
	"github.com/quarrylabs/quarry/internal/ninja/offline"
	"github.com/quarrylabs/quarry/internal/ninja/translate"
	"github.com/quarrylabs/quarry/internal/sandbox"
	"github.com/quarrylabs/quarry/internal/step"
)

// compiledEndings are those of files that are compiled or linked on their own, and so never included.
var compiledEndings = []string{".c", ".cc", ".cpp", ".cxx", ".o", ".a", ".so"}

// partsEnding makes the name of the directory beside a recipe that holds its plan.
const partsEnding = ".parts"

// A translation is a build on its way to a recipe.
type translation struct {
	*build
	workspace *step.Workspace
	env       map[string]string
	umask     int
	limits    []string // see offline.Run
	logged    []string // the outputs that ninja has built, sorted

	plan   offline.Plan
	steps  []*translate.Step // in the plan's order
	runs   map[*translate.Step]offline.Run
	index  map[*task]int
	groups map[string]int

	wrappers map[string]bool // by program
}

// WriteRecipe writes the translation of a freshly configured build directory, for a generator step to leave behind. That step's
// machine is the builders', so every edge is a step, and gets all that the generator has.
func (p *Project) WriteRecipe(file string) error {
	if !offline.InStep() {
		return &InputError{errors.New("--recipe works only in a generator step, since only there are all of the build's files known; see docs/generators.md")}
	}
	dir, err := realDir(filepath.Dir(file))
	if err != nil {
		return &InputError{err}
	}
	file = filepath.Join(dir, filepath.Base(file))
	if err := p.checkManifest(); err != nil {
		return err
	}
	b, err := p.newBuild()
	if err == nil {
		err = b.planTargets()
	}
	if err != nil {
		return err
	}
	x, err := newTranslation(b)
	if err != nil {
		return &InputError{err}
	}
	b.orderCompiles()
	for _, t := range b.tasks {
		if err := x.add(t); err != nil {
			return &InputError{err}
		}
	}
	x.markPackers()
	offers := x.offers()
	base, err := x.writeParts(file)
	if err != nil {
		return err
	}
	x.workspace.Mounts = append(slices.Clone(x.workspace.Mounts), step.Place{Name: offline.PartsMount, Path: offline.PartsDir})
	recipe, err := translate.New(x.workspace, p.options.Platform).Standalone(x.steps, x.runs, base, offers)
	if err != nil {
		return err
	}
	return os.WriteFile(file, append(recipe, '\n'), 0o666)
}

// checkManifest returns an error if ninja would write the manifest again. As ninja would,
// it runs the edges that may leave it as it is, such as the one by which CMake checks its globs.
func (p *Project) checkManifest() error {
	edges, err := p.manifestEdges()
	if err != nil {
		return err
	}
	before := p.manifestStats()
	for _, edge := range edges {
		if !p.generators[edge] || !p.runner.Outdated(edge, p.logs) {
			continue
		}
		if edge.Restat() {
			if run := p.runner.RunEdge(context.Background(), edge, local.Command{Text: edge.Command()}); run.Err != nil {
				return fmt.Errorf("%s: cannot check %s: %w\n%s", edge.Position, p.options.File, run.Err, run.Output)
			}
		}
		if !edge.Restat() || !slices.Equal(before, p.manifestStats()) {
			return &InputError{fmt.Errorf("%s is out of date, and ninja would write it again; configure after the last change to its sources", p.options.File)}
		}
	}
	return nil
}

func newTranslation(b *build) (*translation, error) {
	x := &translation{
		build: b, workspace: b.layout.Workspace(), logged: b.logs.Outputs(),
		env:  map[string]string{"PYTHONDONTWRITEBYTECODE": "1"}, // edges that share a module would each write its cache
		runs: map[*translate.Step]offline.Run{}, index: map[*task]int{}, groups: map[string]int{}, wrappers: map[string]bool{},
	}
	b.machine.Objection = nil // it chooses between this machine and the cluster, and every step has a limit that it objects to
	x.umask = syscall.Umask(0)
	syscall.Umask(x.umask)
	x.workspace.Mounts = []step.Place{{Name: "0", Path: step.DefaultDir}}
	for _, variable := range os.Environ() {
		name, value, _ := strings.Cut(variable, "=")
		x.env[name] = value
	}
	for _, name := range slices.Sorted(maps.Keys(x.env)) {
		if !utf8.ValidString(name + "=" + x.env[name]) {
			return nil, fmt.Errorf("the variable %q is not UTF-8, as all text in a recipe must be", name)
		}
	}
	if !x.holds(b.runner.Dir) {
		return nil, fmt.Errorf("the build directory %s is outside %s, which is all that a generator can hand on", b.runner.Dir, step.DefaultDir)
	} else if !utf8.ValidString(b.runner.Dir + b.layout.Source) {
		return nil, fmt.Errorf("the path %q or %q is not UTF-8, as all text in a recipe must be", b.runner.Dir, b.layout.Source)
	}
	x.plan.Mounts = x.workspace.Mounts
	var err error
	x.limits, err = offline.GeneratorsLimits()
	return x, err
}

func (x *translation) holds(absolute string) bool {
	_, held := x.workspace.InTree(absolute)
	return held
}

// orderCompiles has compiles wait for every generated file that they could include, since nobody will verify their steps.
func (b *build) orderCompiles() {
	for _, maker := range b.tasks {
		includable := func(name string) bool { return !slices.Contains(compiledEndings, path.Ext(name)) }
		if b.runsNothing(maker) || b.jobOf(maker) != nil && !maker.job.Copies || !slices.ContainsFunc(maker.outputNames(), includable) {
			continue
		}
		for _, t := range slices.DeleteFunc(slices.Clone(b.tasks), func(t *task) bool {
			return t == maker || b.jobOf(t) == nil || !t.job.Compiles() || b.dependsOn(maker, t)
		}) {
			b.follow(t, maker)
		}
	}
}

// add puts a task in the plan, after those that it needs.
func (x *translation) add(t *task) error {
	if _, added := x.index[t]; added {
		return nil
	}
	var needs []int
	for _, need := range t.allNeeds() {
		if err := x.add(need); err != nil {
			return err
		}
		needs = append(needs, x.index[need])
	}
	if len(t.learnt) > 1 {
		needs = append(needs[:len(t.needs):len(t.needs)], x.group(needs[len(t.needs):]))
	}
	s, edge := &translate.Step{Output: t.name}, offline.Edge{Name: t.name, Needs: needs}
	err := errors.New("its name is not UTF-8, as all text in a recipe must be")
	if utf8.ValidString(t.name) {
		err = x.fill(t, s, &edge)
	}
	if err != nil {
		return fmt.Errorf("%s: %s cannot be a step of a recipe, since %w", t.Position, t.name, err)
	}
	x.index[t] = x.push(s, edge)
	return nil
}

// push returns the index that an edge gets in the plan.
func (x *translation) push(s *translate.Step, edge offline.Edge) int {
	for _, need := range edge.Needs {
		s.Needs = append(s.Needs, x.steps[need])
	}
	x.steps, x.plan.Edges = append(x.steps, s), append(x.plan.Edges, edge)
	return len(x.steps) - 1
}

// group returns a phony edge for the generated files that many compiles wait for alike.
func (x *translation) group(needs []int) int {
	name := "|" + offline.Key(fmt.Sprint(needs))
	if _, known := x.groups[name]; !known {
		x.groups[name] = x.push(&translate.Step{Output: name}, offline.Edge{Name: name, Needs: needs, Phony: true})
	}
	return x.groups[name]
}

func (x *translation) fill(t *task, s *translate.Step, edge *offline.Edge) error {
	if edge.Phony = x.runsNothing(t) || t.command() == "" || x.isFreshGenerator(t); edge.Phony {
		return nil
	}
	switch {
	case t.Dyndep != nil:
		return errors.New("it has a dyndep file")
	case t.Console():
		return errors.New("it is in the console pool")
	case offline.UpdatesArchive(t.command()):
		return errors.New("it updates an archive by the times of files, which differ from step to step; have tar create the archive or append to it")
	}
	s.Text, s.Rspfile, s.RspfileContent, s.Env = t.command(), t.Rspfile(), t.RspfileContent(), x.env
	edge.Plain = x.jobOf(t) != nil && !t.job.Copies && x.umask == sandbox.Umask && x.declarations.Find(t.Rule, t.outputNames()) == nil
	edge.Plain = edge.Plain && !slices.ContainsFunc(t.outputNames(), x.exists) // it may keep their modes
	edge.Plain = edge.Plain && !x.runsWrapper(t)
	run := offline.Run{Name: t.name, Plain: edge.Plain, Umask: x.umask, Limits: x.limits, Timeless: hasPrecompiledHeader(t.Edge)}
	run.Compiles = t.job != nil && t.job.Compiles()
	if t.Deps() == "gcc" {
		run.Depfile = t.Depfile()
	}
	texts := []string{s.Text, s.Rspfile, s.RspfileContent, run.Depfile}
	for _, id := range t.outputs {
		file, dir := x.files.Path(id), x.files.Path(x.files.Parent(id))
		if texts = append(texts, file); !x.holds(file) {
			return fmt.Errorf("it writes %s, outside the project", file)
		}
		if dir != x.runner.Dir && !slices.Contains(s.Directories, dir) { // an earlier edge may have removed it
			s.Directories = append(s.Directories, dir)
		}
		if edge.Plain {
			edge.Outputs = append(edge.Outputs, file)
		}
	}
	if !utf8.ValidString(strings.Join(texts, "\x00")) {
		return errors.New("its command or a path of its outputs is not UTF-8, as all text in a recipe must be")
	}
	for _, name := range t.outputNames() {
		if _, built := slices.BinarySearch(x.logged, name); built && x.exists(name) {
			return fmt.Errorf("%s is left from a build, and steps would take it for a source; configure a fresh directory", name)
		}
	}
	run.Outputs = edge.Outputs
	x.runs[s] = run
	return nil
}

// toolMarks has, for each kind of tool, a text from each real program of that kind: GCC, Clang and ccache; GNU's, GCC's and LLVM's ar.
var toolMarks = map[command.Tool][]string{
	command.Driver:   {"COLLECT_GCC_OPTIONS", "CCC_OVERRIDE_OPTIONS", "CCACHE_DIR"},
	command.Archiver: {"emulation options", "liblto_plugin", "LLVM Archiver"},
}

// runsWrapper reports whether a job has a script, or an unknown program with the name of a compiler or an archiver. Those may do more than their names say.
func (x *translation) runsWrapper(t *task) bool {
	return slices.ContainsFunc(t.job.Calls, func(call command.Call) bool {
		if call.Tool == command.Builtin {
			return false
		}
		program := reader{x.build, t}.Program(call.Words[0])
		if _, known := x.wrappers[program]; !known {
			text, _ := os.ReadFile(program) // one that cannot be read is unknown
			marks := toolMarks[call.Tool]
			x.wrappers[program] = bytes.HasPrefix(text, []byte("#!")) ||
				marks != nil && !slices.ContainsFunc(marks, func(mark string) bool { return bytes.Contains(text, []byte(mark)) })
		}
		return x.wrappers[program]
	})
}

// markPackers has the edges repeat that only make an archive. Its times are not the clock's, so no later edge may be able to unpack it.
func (x *translation) markPackers() {
	exposed := make([]bool, len(x.steps))
	for i, edge := range slices.Backward(x.plan.Edges) {
		s := x.steps[i]
		packs, harmless := offline.OnlyPacks(s.Text)
		if run, runs := x.runs[s]; runs {
			run.Packs = packs && !exposed[i]
			x.runs[s] = run
		}
		for _, need := range edge.Needs {
			exposed[need] = exposed[need] || exposed[i] || !edge.Phony && !edge.Plain && !harmless
		}
	}
}

// isFreshGenerator reports whether ninja would skip an edge even with no log, as it does a generator whose outputs are new enough.
func (x *translation) isFreshGenerator(t *task) bool {
	return t.Generator() && !x.isStale(t)
}

func (x *translation) isStale(t *task) bool {
	return t.always || !x.runsNothing(t) && (!t.Generator() || x.runner.Outdated(t.Edge, x.logs)) ||
		slices.ContainsFunc(slices.Concat(t.Inputs, t.Implicit), func(input *manifest.Node) bool {
			return input.Producer != nil && x.isStale(x.byEdge[input.Producer.ID])
		})
}

// hasPrecompiledHeader reports whether an edge makes or takes a file of Clang's that holds the times of headers, and is refused if they differ.
func hasPrecompiledHeader(edge *manifest.Edge) bool {
	return slices.ContainsFunc(slices.Concat(edge.AllOutputs(), edge.AllInputs()), func(node *manifest.Node) bool {
		return slices.Contains([]string{".pch", ".gch", ".pcm"}, path.Ext(node.Path))
	})
}

// offers returns the targets' files, and whatever else in the manifest has the name that one of those gets.
func (x *translation) offers() (offers []translate.Offer) {
	offered := map[*manifest.Node]bool{}
	for _, node := range targetFiles(x.targets) {
		if node.Producer != nil && !x.byEdge[node.Producer.ID].always && !x.generators[node.Producer] && utf8.ValidString(node.Path) {
			offered[node], offers = true, append(offers, translate.Offer{Name: node.Path, Path: x.files.Path(x.locate(node.Path))})
		}
	}
	for _, offer := range slices.Clone(offers) {
		other := x.graph.Nodes[translate.OutputName(offer.Name)]
		if other == nil || offered[other] {
			continue
		}
		if files := targetFiles([]*manifest.Node{other}); len(files) != 1 || files[0].Path != offer.Name {
			offers = append(offers, translate.Offer{Name: other.Path})
		}
	}
	return offers
}

// writeParts writes what the steps need beside the recipe, and returns the local path of each of their inputs.
func (x *translation) writeParts(file string) (map[string]string, error) {
	parts := file + partsEnding
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	var commands []string
	for _, s := range x.steps {
		commands = append(commands, s.Text+"\n"+s.RspfileContent)
	}
	x.plan.SharedTemp, x.plan.Own = offline.SharedTemp(commands), []offline.Path{offline.Path(file), offline.Path(parts)}
	x.plan.System, err = offline.DescribeSystem(), offline.Settle(x.plan.Mounts)
	if err == nil {
		err = x.plan.FindTimeMacro(commands)
	}
	if err == nil {
		err = x.plan.NoteGenerator(parts, commands)
	}
	if err == nil {
		err = x.plan.Write(parts)
	}
	if err != nil {
		return nil, err
	}
	if !x.holds(program) { // a recipe can name nothing else
		data, err := os.ReadFile(program)
		if program = filepath.Join(parts, offline.ProgramFile); err == nil {
			err = os.WriteFile(program, data, 0o777)
		}
		if err != nil {
			return nil, err
		}
	}
	base := map[string]string{
		offline.PartsMount + "/" + offline.ProgramFile: program,
		offline.PartsMount + "/" + offline.PlanFile:    filepath.Join(parts, offline.PlanFile),
	}
	for _, name := range []string{offline.TempDir, offline.DatesDir, offline.ManyDatesDir} {
		if x.exists(filepath.Join(parts, name)) {
			base[offline.PartsMount+"/"+name] = filepath.Join(parts, name)
		}
	}
	for _, mount := range x.plan.Mounts {
		base[mount.Name] = mount.Path
	}
	for name, absolute := range base {
		relative, _ := filepath.Rel(filepath.Dir(file), absolute) // both are absolute
		base[name] = "./" + strings.ReplaceAll(relative, "^", "^^")
	}
	return base, nil
}
