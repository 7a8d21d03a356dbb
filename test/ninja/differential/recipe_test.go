package differential

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

// TestRecipeSeeds builds each seed's first project, that project with files added, removed and resized, and its last.
// Two steps start alike: one runs ninja, and the other "quarry ninja --recipe". The build directories must be equal.
func TestRecipeSeeds(t *testing.T) {
	first, last := seedRange(t)
	testkit.Need(t, "/usr/bin/ninja", "/usr/bin/g++", "/usr/bin/clang++", "/usr/bin/ld.gold")
	cluster := harness.Up(t, "--schedulers", "1", "--caches", "1", "--builders", "1", "--slots", "8")
	t.Run("seed", func(t *testing.T) {
		for seed := first; seed <= last; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				turns := plan(seed, translatedRoot)
				for _, p := range []*project{turns[0].project, reshaped(turns[0].project), turns[len(turns)-1].project} {
					compareInSteps(t, cluster.Workspace(t), p)
				}
			})
		}
	})
}

// reshaped returns a project after an edit that adds a file, one that removes a file and one that resizes a file.
// Where it has no such choice, a file that no edge names gets the edit.
func reshaped(p *project) *project {
	lacksOne := func(a, b *project) bool {
		return slices.ContainsFunc(slices.Collect(maps.Keys(b.files)), func(name string) bool {
			_, has := a.files[name]
			return !has
		})
	}
	resizes := func(a, b *project) bool {
		return slices.ContainsFunc(slices.Collect(maps.Keys(b.files)), func(name string) bool {
			old, has := a.files[name]
			return has && !strings.Contains(b.files[name].text, "\nbuild ") && len(old.text) != len(b.files[name].text)
		})
	}
	kinds := []struct {
		made      func(before, after *project) bool
		otherwise func(*project)
	}{
		{lacksOne, func(p *project) { p.source("notes/new", "") }},
		{func(a, b *project) bool { return lacksOne(b, a) }, func(p *project) { delete(p.files, "src/notes/readme") }},
		{resizes, func(p *project) { p.source(".gitignore", "/build\n") }},
	}
	edits, choices := maps.Clone(p.revision), slices.Clone(p.choices)
	rand.New(rand.NewPCG(p.seed, 1)).Shuffle(len(choices), reflect.Swapper(choices))
	var others []func(*project)
	for _, kind := range kinds {
		i := slices.IndexFunc(choices, func(choice string) bool {
			return kind.made(p, newProject(p.seed, revision{choice: 1}, p.root))
		})
		if i < 0 {
			others = append(others, kind.otherwise)
		} else {
			edits[choices[i]] = 1
		}
	}
	edited := newProject(p.seed, edits, p.root)
	for _, edit := range others {
		edit(edited)
	}
	return edited
}

var edgeName = regexp.MustCompile(`(?m)^  description = edge (\S+)$`)

func compareInSteps(t *testing.T, w *harness.Workspace, p *project) {
	here := *p
	here.root = w.Path("checkout")
	checkOut(t, nil, &here, inPlace)
	harness.Check(t, os.Symlink(harness.Program(t), w.Path("quarry")))
	var targets []string
	for _, match := range edgeName.FindAllStringSubmatch(p.manifest.String(), -1) {
		targets = append(targets, match[1])
	}
	var together []string
	if p.declares("importer") {
		failure := w.BuildFails("step_failed", writeSteps(w, p, targets, nil)+"^quarry").Failure
		if !strings.Contains(failure.Message, "importer cannot be a step of a recipe, since it has a dyndep file") {
			t.Fatalf("an edge with a dyndep file gives %+v", failure)
		}
		together = []string{"importer", "?.mod"}
	}
	for _, target := range targets {
		if p.fixed("groups", 4) == 0 && len(p.failing) == 0 && p.fixed("group of "+target, 3) == 0 {
			together = append(together, target)
		}
	}
	file := writeSteps(w, p, targets, together)
	if len(p.failing) > 0 {
		if failure := w.BuildFails("step_failed", file+"^quarry").Failure; !slices.Contains(p.failing, failure.Step) {
			t.Fatalf("ninja fails at %s, but the recipe gives %+v", p.failing, failure)
		}
		return
	}
	w.Build(file, "-o", "result")
	read := func(name string) tree {
		return readTree(t, &project{root: w.Path(filepath.Join("result", name)), unstable: p.unstable})
	}
	got, want := read("quarry"), read("ninja")
	wrong := differences(got, want)
	for name := range got {
		if _, made := want[name]; !made {
			wrong = append(wrong, name+" is not among ninja's")
		}
	}
	if len(wrong) > 0 {
		t.Fatalf("the recipe's files differ from ninja's:\n%s\n%s", strings.Join(wrong, "\n"), p.manifest.String())
	}
	left := slices.DeleteFunc(slices.Clone(targets), func(target string) bool {
		_, err := os.Lstat(w.Path(filepath.Join("result/quarry", target)))
		return err != nil || !filepath.IsLocal(target)
	})
	outputs := w.Build(writeSteps(w, p, targets, together, left...)).Outputs
	for i, target := range left {
		if outputs[fmt.Sprint("offered ", i)] != outputs[fmt.Sprint("gathered ", i)] {
			t.Fatalf("%s is not offered as the build directory has it:\n%s", target, p.manifest.String())
		}
	}
}

// writeSteps writes a recipe whose outputs "ninja" and "quarry" are the build directory as each leaves it.
// It has each selected target in two ways.
func writeSteps(w *harness.Workspace, p *project, targets, together []string, selected ...string) string {
	script := fmt.Sprintf("cd '%s'\n", p.root)
	for _, name := range slices.Sorted(maps.Keys(p.files)) { // sealing keeps neither modes nor times
		f := p.files[name]
		if f.link == "" && f.mode != 0o644 && f.mode != 0o755 {
			script += fmt.Sprintf("chmod %o %s\n", f.mode, name)
		}
		if !f.time.IsZero() {
			script += fmt.Sprintf("touch -d @%d %s\n", f.time.Unix(), name)
		}
	}
	script += fmt.Sprintf("umask %s\ncd %s\n", p.umask, p.build)
	env := harness.Names{}
	for _, variable := range p.env {
		name, value, _ := strings.Cut(variable, "=")
		env[name] = value
	}
	root, names := strings.TrimPrefix(p.root, "/build/"), strings.Join(targets, " ")
	translate := "/build/quarry ninja --recipe /build/generated.json "
	if len(together) > 0 {
		translate += "--together '" + strings.Join(together, ",") + "' "
	}
	inputs := harness.Inputs{root: "./checkout", "quarry": "./quarry"}
	var workspace *harness.StepWorkspace
	if p.seed%4 != 0 {
		workspace = new(harness.StepWorkspace)
	}
	outputs := harness.Names{"ninja": "ninja^out", "quarry": "configure^r^build-directory"}
	for i, target := range selected {
		outputs[fmt.Sprint("offered ", i)] = "configure^r^" + strings.ReplaceAll(target, "/", "-")
		outputs[fmt.Sprint("gathered ", i)] = "configure^r^build-directory/" + target
	}
	return w.WriteRecipe("build.json", harness.Recipe{
		Steps: harness.Steps{
			"ninja": {
				Run:    []string{"sh", "-ec", script + "ninja -j2 " + names},
				Inputs: inputs, Env: env, Outputs: harness.Names{"out": path.Join(root, p.build)},
			},
			"configure": {
				Run:    []string{"sh", "-ec", script + translate + names},
				Inputs: inputs, Env: env, Recipes: harness.Names{"r": "generated.json"}, Workspace: workspace,
			},
		},
		Outputs: outputs,
	})
}
