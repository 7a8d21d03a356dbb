package gobuild

// This file has the second generator. It chooses what to build for each program and each package of tests.

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

// TestsOutput is the output that needs every test to pass.
const TestsOutput = "tests"

// ProgramOutput is the name under which the generated recipe offers the program in a directory of the project.
// No import path has a colon, so no two programs share it.
func ProgramOutput(dir string) string {
	return strings.ReplaceAll(path.Join("program", dir), "/", ":")
}

// testMark tells what go makes of the tests of x from packages in the directories x_test and x.test.
const testMark = " (test)"

type planner struct {
	Options
	choice   chooser
	recipe   *Recipe
	goTool   goCommand
	settings map[string]string
	packages map[string]*goPackage // by import path
	script   *script
	asked    []string            // the packages that go was given for the script
	archives map[string]*archive // by the ID of the action
	vets     map[*action]string  // references to their directories of outputs
	err      error               // the first
}

// Plan writes a recipe that offers each program. Its tests come from a further generator, so that a build of a program
// waits for none of that work.
func Plan(ctx context.Context, o Options) error {
	p := planner{Options: o, recipe: newRecipe(), archives: map[string]*archive{}, vets: map[*action]string{}}
	defer os.RemoveAll(projectInput) // or it would be among the outputs
	roots, err := p.load(ctx)
	if err != nil {
		return err
	} else if o.Tests {
		err = p.offerTests(ctx, roots)
	} else {
		err = p.offerPrograms(ctx, roots)
	}
	return cmp.Or(err, p.err, writeJSON(recipeFile, p.recipe))
}

func (p *planner) offerPrograms(ctx context.Context, roots []*goPackage) error {
	roots = slices.DeleteFunc(roots, func(root *goPackage) bool { return !root.isProgram() })
	if err := p.ask(ctx, roots, goBuild(os.DevNull)...); err != nil {
		return err
	}
	dirs := make([]string, len(roots))
	for i, root := range roots {
		dirs[i], _ = filepath.Rel(p.goTool.dir, root.Dir) // both are absolute
	}
	for i, name := range programNames(dirs, p.Name) {
		program := p.program(roots[i]) + "/" + programOut
		p.recipe.Outputs[name], p.recipe.Outputs[ProgramOutput(dirs[i])] = program, program
	}
	tests := p.newGenerator("plan", "--go="+p.Version, "--tests")
	for _, input := range []string{sourcesInput, outlineInput, modulesInput, gorootInput} {
		if exists(input) {
			tests.Inputs[input] = local(input)
		}
	}
	tests.Env = recordedHere()
	p.recipe.Outputs[TestsOutput] = p.recipe.add("configure tests", tests) + "^build^" + TestsOutput
	return nil
}

func (p *planner) offerTests(ctx context.Context, roots []*goPackage) (err error) {
	if p.choice, err = readChoice(p.Choice); err != nil {
		return err
	}
	roots = slices.DeleteFunc(roots, func(root *goPackage) bool {
		_, isChosen := p.choose(root)
		return !isChosen
	})
	if err := p.ask(ctx, roots, "test", "-count="+p.count()); err != nil {
		return err
	}
	var verdicts []string
	for _, root := range roots {
		verdicts = append(verdicts, p.tests(root)...)
	}
	if !slices.ContainsFunc(roots, (*goPackage).hasTests) {
		message := "the project has no test"
		if p.choice.Pattern != "" {
			message += " that matches " + p.choice.Pattern
		}
		verdicts = append(verdicts, p.failure("no tests", message))
	}
	for i := range verdicts {
		verdicts[i] += "/" + passedOut
	}
	p.recipe.Outputs[TestsOutput] = p.recipe.add(TestsOutput, &recipeStep{Inputs: map[string]any{".": verdicts}}) + "^out"
	return nil
}

func goBuild(output string, packages ...string) []string {
	return append([]string{"build", "-trimpath", "-buildvcs=false", "-o", output}, packages...)
}

// load returns the packages of the project itself.
func (p *planner) load(ctx context.Context) (roots []*goPackage, err error) {
	if err := cmp.Or(layOutOutline(), quietTelemetry()); err != nil {
		return nil, err
	}
	p.goTool = goCommand{path.Join(os.Getenv("GOROOT"), "bin/go"), path.Join(top, projectInput, p.Dir), goEnvironment()}
	const remedy = "run \"quarry init --upload-go\" for a new recipe"
	if !exists(p.goTool.program) {
		return nil, fmt.Errorf("the builders have no %s; %s", p.goTool.program, remedy)
	}
	if p.settings, err = p.goTool.settings(ctx); err != nil {
		return nil, fmt.Errorf("%w\nIf the project now needs another Go than %s, %s", err, p.Version, remedy)
	} else if found := p.settings["GOVERSION"]; found != p.Version {
		return nil, fmt.Errorf("the recipe is for %s, but the builders have %s; %s", p.Version, found, remedy)
	}
	found, err := p.readModules(projectInput)
	if err != nil {
		return nil, err
	}
	flags := []string{"-deps", fmt.Sprint("-test=", p.Tests)}
	all, err := p.goTool.list(ctx, append(flags, found.patterns(p.goTool.dir)...)...)
	p.packages = map[string]*goPackage{}
	for _, one := range all {
		importPath, _, _ := strings.Cut(one.ImportPath, " ")
		if importPath == one.ForTest+"_test" || one.isTestMain() {
			importPath += testMark
		}
		if one.ForTest == "" && len(one.Match) > 0 {
			roots = append(roots, one)
		}
		if one.ForTest == "" || p.packages[importPath] == nil {
			p.packages[importPath] = one
		}
	}
	return roots, err
}

// recordedHere returns the variables that the recipe gives this generator.
func recordedHere() variables {
	env := variables{"GOROOT": os.Getenv("GOROOT")}
	for _, name := range recorded {
		if value, ok := os.LookupEnv(name); ok {
			env[name] = value
		}
	}
	return env
}

// goEnvironment is what go and its tools get in every step, beside the defaults of steps.
func goEnvironment() (env []string) {
	for name, value := range recordedHere() {
		env = append(env, name+"="+value)
	}
	slices.Sort(env)
	return append(env, "PATH="+os.Getenv("GOROOT")+"/bin:"+os.Getenv("PATH"),
		"GOMODCACHE="+top+modulesInput, "GOCACHE="+goCacheDir, "GOPROXY=off", "GOSUMDB=off")
}

// count is given to "go test", which then does not have each test list the files that it opens.
func (p *planner) count() string {
	flags, _ := parseFlags(os.Getenv("GOFLAGS")) // the survey has refused bad ones
	return cmp.Or(flags["count"], "1")
}

// problem says why go cannot load a package or, if they are asked for, its tests.
func (p *planner) problem(root *goPackage) string {
	if main := p.packages[root.ImportPath+".test"+testMark]; main != nil {
		return cmp.Or(root.problem(), main.problem())
	}
	return root.problem()
}

// ask reads what go would run for those of the packages that it can load. With any other, it would print nothing.
// A package that fails later only lacks its actions.
func (p *planner) ask(ctx context.Context, roots []*goPackage, args ...string) error {
	for _, one := range roots {
		if p.problem(one) == "" {
			p.asked = append(p.asked, one.ImportPath)
		}
	}
	var text []byte
	var failure, err error
	if len(p.asked) > 0 {
		tool := p.goTool
		tool.env = append(slices.Clone(tool.env), "GODEBUG=gocachehash=1,goindex=0", "GOMAXPROCS=4")
		_, text, failure = tool.run(ctx, slices.Concat(args, []string{"-n", "-pgo=off"}, p.asked)...)
	}
	p.script, err = parseScript(string(text), p.settings["GOTOOLDIR"], p.goTool.dir, failure != nil)
	if err == nil && len(p.script.actions) == 0 {
		return failure
	}
	return err
}

// find returns the action of that kind for a package as it is outside any test, or nil.
func (p *planner) find(k kind, importPath string) *action {
	for _, a := range p.script.actions {
		if a.kind == k && a.importPath == importPath && (k == linking || !p.archive(a).isForTest) {
			return a
		}
	}
	return nil
}

// program returns the reference to the outputs of the step that links one.
func (p *planner) program(root *goPackage) string {
	name := "link " + root.ImportPath
	link := p.find(linking, root.ImportPath)
	switch {
	case root.problem() != "":
		return p.failure(name, root.problem())
	case link == nil || root.hasProfile(): // go says what is wrong, or compiles every package anew
		return p.leaveToGo(nil, goBuild(outDir+programOut, root.ImportPath)...).add(name)
	case p.settings["GOOS"] != "linux":
		return p.leaveToGo(p.imports(link), goBuild(outDir+programOut, root.ImportPath)...).add(name)
	}
	d := p.draftOf(link)
	d.seeEverything() // the flags of cgo, or of the linker, may name any file
	for _, c := range d.Commands {
		if i := slices.Index(c.Args, d.rewrite(link.flag("-o"))); i >= 0 {
			c.Args[i] = outDir + programOut
		}
	}
	return d.add(name)
}

// tests returns the references to the outputs of all steps that make up the verdict of "go test" on a package.
func (p *planner) tests(root *goPackage) (verdicts []string) {
	flags, _ := p.choose(root)
	byGo := func(imports []*archive) []string {
		d := p.leaveToGo(imports, "test", "-count="+p.count(), root.ImportPath)
		return d.addRuns(root.ImportPath, slices.Concat([]string{"-v", "-args"}, flags)...)
	}
	last := p.find(linking, root.ImportPath+".test")
	if !root.hasTests() {
		last = p.find(compiling, root.ImportPath)
	}
	if problem := p.problem(root); problem != "" {
		return []string{p.failure("load "+root.ImportPath, problem)}
	} else if last == nil || root.hasProfile() && root.hasTests() {
		return byGo(nil)
	}
	switch imports := p.imports(last); {
	case root.usesCgo() || slices.ContainsFunc(imports, (*archive).hasNoStep):
		return byGo(imports)
	case root.hasTests():
		d := p.draftOf(last)
		d.seeEverything()
		run := &d.Commands[len(d.Commands)-1]
		run.Verb, run.Dir = testVerb, root.Dir
		verdicts = d.addRuns(root.ImportPath, flags...)
	default:
		verdicts = append(verdicts, p.archive(last).outputs)
	}
	for _, a := range p.script.actions {
		if a.kind == vetting && a.vet.Dir == root.Dir && !a.vet.VetxOnly {
			verdicts = append(verdicts, p.vet(a))
		}
	}
	return verdicts
}

func (p *planner) failure(name, message string) string {
	d := p.newDraft()
	d.Commands = []command{{Verb: failVerb, Args: []string{strings.TrimSpace(message)}}}
	return d.add(name)
}

// leaveToGo returns a step in which go itself does what the given archives leave to do.
func (p *planner) leaveToGo(imports []*archive, arguments ...string) *draft {
	d := p.newDraft()
	d.seeEverything()
	d.seed(imports)
	d.then(command{Verb: runVerb, Dir: p.goTool.dir, Args: append([]string{p.goTool.program}, arguments...)})
	return d
}

func (p *planner) fail(format string, arguments ...any) {
	p.err = cmp.Or(p.err, fmt.Errorf(format, arguments...))
}
