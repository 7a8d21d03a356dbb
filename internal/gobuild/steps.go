package gobuild

// This file makes a step of an action.

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/quarrylabs/quarry/internal/lazy"
)

// An archive is a compiled package.
type archive struct {
	name      string // among the inputs of steps, where no two have one import path
	imports   []*archive
	isForTest bool   // it has files of a test, or imports a package that does
	outputs   string // the reference to the directory of its step; empty if only "go test" can build it
}

func (a *archive) hasNoStep() bool { return a.outputs == "" }

// A draft is a step with its task, before the recipe has it.
type draft struct {
	task
	planner *planner
	step    *recipeStep
	action  *action
}

var workPath = lazy.Regexp(`\$WORK/b\d+(?:/_pkg_\.a|/)?`)

// source returns the package that an action compiles, or nil.
func (p *planner) source(a *action) *goPackage {
	if slices.ContainsFunc(a.parts, func(part hashPart) bool { return part.File == testMainFile }) {
		return p.packages[a.importPath+testMark]
	}
	external := p.packages[a.importPath+testMark]
	if external != nil && !a.isRecompiled && slices.ContainsFunc(a.parts, func(part hashPart) bool {
		return slices.Contains(external.GoFiles, part.File)
	}) {
		return external
	}
	return p.packages[a.importPath]
}

// imports returns the archives that go hashes for an action. For a link, those are all of the program.
func (p *planner) imports(a *action) (imports []*archive) {
	for _, part := range a.parts {
		if id := cmp.Or(part.Archive, part.Main); id != "" {
			imports = append(imports, p.archive(p.script.byID[id]))
		}
	}
	return imports
}

// archive adds the step of a compile, and of all that it needs, unless the recipe has them.
func (p *planner) archive(a *action) *archive {
	if a == nil || p.source(a) == nil {
		p.fail("go would use a package that it does not compile or list")
		return &archive{}
	} else if known := p.archives[a.id]; known != nil {
		return known
	}
	source := p.source(a)
	made := &archive{name: spell(sha256.Sum256([]byte(a.importPath))), imports: p.imports(a)}
	p.archives[a.id] = made
	made.isForTest = source.ForTest != "" || a.isRecompiled ||
		slices.ContainsFunc(made.imports, func(other *archive) bool { return other.isForTest })
	if made.isForTest && source.usesCgo() || slices.ContainsFunc(made.imports, (*archive).hasNoStep) {
		return made
	}
	var d *draft
	if source.usesCgo() {
		d = p.cgo(a, made.imports)
	} else {
		d = p.draftOf(a)
	}
	d.then(command{Verb: offerVerb, Args: []string{a.flag("-p")}})
	purpose := ""
	if made.isForTest {
		purpose = " for one test"
	} else if p.Tests {
		purpose = " for tests"
	}
	made.outputs = d.add("compile " + a.importPath + purpose)
	return made
}

// cgo leaves a package to go, which tries the flags of the C compiler before it chooses any.
func (p *planner) cgo(a *action, imports []*archive) *draft {
	d := p.newDraft()
	export := command{Verb: exportVerb, Dir: p.goTool.dir, Args: []string{
		p.goTool.program, "list", "-export", "-f={{.Export}}", "-pgo=off", "-buildvcs=false",
	}}
	if !p.Tests {
		export.Args = append(export.Args, "-trimpath")
	}
	if !slices.Contains(p.asked, a.importPath) {
		export.Env = []string{"GOFLAGS=" + flagsOfImports(os.Getenv("GOFLAGS"))}
	}
	if export.Args = append(export.Args, a.importPath); p.source(a).Standard { // all projects share it
		export.Dir, export.Env = top, append(export.Env, "GO111MODULE=off")
		d.take(p.settings["GOROOT"])
	} else {
		d.seeEverything()
	}
	d.hash(a)
	d.seed(imports)
	d.then(export)
	return d
}

// vet adds the step of such an action, and of all that it needs, and returns the reference to its outputs.
func (p *planner) vet(a *action) string {
	if known := p.vets[a]; known != "" {
		return known
	}
	d := p.draftOf(a)
	// go has written a name that is not UTF-8 with other characters, so vet would not find that file.
	ignored := slices.DeleteFunc(slices.Clone(a.vet.IgnoredFiles), func(file string) bool {
		return strings.ContainsRune(file, utf8.RuneError) && !exists(file)
	})
	for _, file := range slices.Concat(a.vet.GoFiles, a.vet.NonGoFiles, ignored) {
		if !workPath().MatchString(file) { // cgo writes the others
			d.take(file)
		}
	}
	facts := map[string]string{}
	for _, importPath := range slices.Sorted(maps.Keys(a.vet.PackageFile)) { // the order can decide the names of steps
		objdir := path.Dir(a.vet.PackageFile[importPath]) + "/"
		hasFacts := !p.packages[importPath].usesCgo() || !p.packages[importPath].Standard // of those few, vet learns nothing
		if other := p.script.byObjdir[actionKey{vetting, objdir}]; other != nil && hasFacts {
			facts[importPath] = d.takeOutput(p.vet(other), factsOut, p.archive(p.script.byObjdir[actionKey{compiling, objdir}]))
		}
	}
	// go names the facts only of actions that have really run.
	write, run := d.Commands[0], d.Commands[1]
	var config map[string]any
	_ = json.Unmarshal([]byte(write.Args[1]), &config) // it has been read before
	config["PackageVetx"], config["VetxOutput"] = facts, outDir+factsOut
	text, _ := json.Marshal(config) // it came from JSON
	if write.Args[1] = string(text); a.vet.VetxOnly {
		run.Verb = tryVerb
	}
	d.Commands = []command{write, {Verb: writeVerb, Args: []string{outDir + factsOut, ""}}}
	if compile := p.script.byObjdir[actionKey{compiling, a.objdir}]; p.source(compile).usesCgo() {
		d.seeEverything()
		d.seed(nil)
		d.then(command{Verb: cgoFilesVerb, Dir: p.goTool.dir, Args: []string{
			p.goTool.program, "list", "-compiled", "-json=Dir,CompiledGoFiles", "-pgo=off", "-buildvcs=false",
			compile.importPath,
		}})
	}
	d.then(run)
	p.vets[a] = d.add("vet " + a.vet.ImportPath)
	return p.vets[a]
}

func (p *planner) newDraft() *draft {
	return &draft{task: task{Env: goEnvironment()}, planner: p, step: p.newWorker("perform")}
}

func (d *draft) then(c command) { d.Commands = append(d.Commands, c) }

// draftOf returns a step that runs the commands of an action.
func (p *planner) draftOf(a *action) *draft {
	d := p.newDraft()
	if d.action = a; a.foreign != "" {
		p.fail("go would run a command that Quarry does not know: %s", a.foreign)
	}
	d.take(p.settings["GOROOT"] + "/pkg")
	if a.kind == compiling {
		d.takeSources(p.source(a))
	}
	if a.kind != vetting {
		d.hash(a)
	}
	for _, c := range a.commands {
		c.Args = slices.Clone(c.Args)
		for i := range c.Args {
			if i == 0 || c.Args[0] != workDir+"embedcfg" { // which names only files of the user's, whatever they are called
				c.Args[i] = d.rewrite(c.Args[i])
			}
		}
		if within(c.Dir, top+projectInput) && !slices.Contains(d.Dirs, c.Dir) { // it may hold none of the inputs
			d.Dirs = append(d.Dirs, c.Dir)
		}
		d.then(c)
	}
	return d
}

// takeSources takes what a compile needs beside the files that go hashes.
func (d *draft) takeSources(source *goPackage) {
	switch {
	case source.isTestMain():
		text, err := os.ReadFile(source.GoFiles[0])
		d.planner.err = cmp.Or(d.planner.err, err)
		d.then(command{Verb: writeVerb, Args: []string{workDir + testMainFile, string(text)}})
	case len(source.SFiles) == 0: // assembly may include any file
	case within(source.Dir, top+projectInput):
		d.seeEverything()
	case source.Standard:
		d.take(d.planner.settings["GOROOT"] + "/src")
	default:
		d.take(source.Module.Dir)
	}
}

const testMainFile = "_testmain.go"

// hash gives the task the text that go hashes for an action, and the step each file and archive in it.
func (d *draft) hash(a *action) {
	source, byID := d.planner.source(a), d.planner.script.byID
	for _, part := range a.parts {
		switch {
		case part.File == testMainFile: // go has not written it, so it hashes nothing
			part.File = ""
		case part.File != "":
			part.File = path.Join(source.Dir, part.File)
			d.take(part.File)
		case part.Archive != "":
			part.Archive = d.takeArchive(byID[part.Archive])
		case part.Main != "":
			part.Main = d.takeArchive(byID[part.Main])
		}
		d.Hash = append(d.Hash, part)
	}
}

// rewrite puts the paths of the step for those in $WORK, whose numbers change with the rest of the project.
func (d *draft) rewrite(text string) string {
	if !strings.Contains(text, "$WORK") {
		return text
	}
	return workPath().ReplaceAllStringFunc(text, func(name string) string {
		objdir, isArchive := strings.CutSuffix(name, "_pkg_.a")
		if isArchive && (objdir != d.action.objdir || d.action.kind != compiling) {
			return d.takeArchive(d.planner.script.byObjdir[actionKey{compiling, objdir}])
		} else if rest, ok := strings.CutPrefix(name, path.Clean(d.action.objdir)); ok {
			return path.Clean(workDir) + rest
		}
		d.planner.fail("go would use %s in the action of %s", name, d.action.objdir)
		return name
	})
}

func (d *draft) takeArchive(a *action) string {
	made := d.planner.archive(a)
	return d.takeOutput(made.outputs, archiveOut, made)
}

// takeOutput returns the path at which the step has one of the outputs for a package.
func (d *draft) takeOutput(outputs, name string, of *archive) string {
	d.step.Inputs[name+"/"+of.name] = outputs + "/" + name
	return top + name + "/" + of.name
}

// seed has the task fill the cache of go with these archives, and all that they import.
func (d *draft) seed(imports []*archive) {
	seen := map[*archive]bool{}
	for queue := slices.Clone(imports); len(queue) > 0; queue = queue[1:] {
		if next := queue[0]; !seen[next] {
			seen[next], queue = true, append(queue, next.imports...)
			if !next.isForTest {
				d.takeOutput(next.outputs, archiveOut, next)
				d.takeOutput(next.outputs, actionOut, next)
			}
		}
	}
	d.then(command{Verb: seedVerb})
}

// take gives the step a file or directory at the path that it has here, unless that is part of the system.
func (d *draft) take(name string) {
	input, ok := strings.CutPrefix(name, top)
	for above := path.Dir(input); ok && above != "."; above = path.Dir(above) {
		ok = d.step.Inputs[above] == nil
	}
	if !ok {
		return
	}
	source := input
	if within(input, projectInput) { // a reference passes through no link
		resolved, err := filepath.EvalSymlinks(name)
		if err != nil || !within(resolved, top+projectInput) {
			d.planner.fail("%s leads out of the project", strings.TrimPrefix(input, projectInput+"/"))
		}
		source = sourcesInput + strings.TrimPrefix(resolved, top+projectInput)
	}
	d.step.Inputs[input] = local(source)
}

// seeEverything makes it a workspace step with all sources, which depends only on those that it looks at.
func (d *draft) seeEverything() {
	d.step.Workspace = &struct{}{}
	for _, dir := range []string{top + projectInput, top + modulesInput, d.planner.settings["GOROOT"]} {
		d.take(dir)
	}
}

// add returns the reference to the outDir of the step.
func (d *draft) add(name string) string {
	file := "tasks/" + strconv.Itoa(len(d.planner.recipe.Steps))
	d.planner.err = cmp.Or(d.planner.err, writeJSON(file, d.task))
	s := *d.step
	s.Inputs = maps.Clone(s.Inputs)
	s.Inputs[taskInput] = local(file)
	name = d.planner.recipe.add(name, &s)
	if s.Workspace != nil {
		return name + "^out/" + path.Base(outDir)
	}
	s.Outputs = map[string]string{"out": path.Base(outDir)}
	return name + "^out"
}
