package differential

import (
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

// TestRecipeSeeds builds the first and the last project of each seed in two steps that start
// alike. One runs ninja, and the other "quarry ninja --recipe". The build directories must be equal.
func TestRecipeSeeds(t *testing.T) {
	var first, last uint64
	if _, err := fmt.Sscanf(*seeds, "%d-%d", &first, &last); err != nil || first > last {
		t.Fatalf("-seeds is %q, not FIRST-LAST", *seeds)
	}
	testkit.Need(t, "/usr/bin/ninja", "/usr/bin/g++", "/usr/bin/clang++", "/usr/bin/ld.gold")
	cluster := harness.Up(t, "--schedulers", "1", "--caches", "1", "--builders", "1", "--slots", "8")
	t.Run("seed", func(t *testing.T) {
		for seed := first; seed <= last; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				turns := plan(seed, "/build")
				for _, turn := range []turn{turns[0], turns[len(turns)-1]} {
					compareInSteps(t, cluster.Workspace(t), turn.project)
				}
			})
		}
	})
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
	if p.declares("importer") {
		failure := w.BuildFails("step_failed", writeSteps(w, p, targets)+"^quarry").Failure
		if !strings.Contains(failure.Message, "importer cannot be a step of a recipe, since it has a dyndep file") {
			t.Fatalf("an edge with a dyndep file gives %+v", failure)
		}
		targets = slices.DeleteFunc(targets, func(name string) bool { return name == "importer" })
	}
	file := writeSteps(w, p, targets)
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
}

// writeSteps writes a recipe whose outputs "ninja" and "quarry" are the build directory as each leaves it.
func writeSteps(w *harness.Workspace, p *project, targets []string) string {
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
	inputs := harness.Inputs{root: "./checkout", "quarry": "./quarry"}
	return w.WriteRecipe("build.json", harness.Recipe{
		Steps: harness.Steps{
			"ninja": {
				Run:    []string{"sh", "-ec", script + "ninja -j2 " + names},
				Inputs: inputs, Env: env, Outputs: harness.Names{"out": path.Join(root, p.build)},
			},
			"configure": {
				Run:    []string{"sh", "-ec", script + "/build/quarry ninja --recipe /build/generated.json " + names},
				Inputs: inputs, Env: env, Recipes: harness.Names{"out": "generated.json"},
			},
		},
		Outputs: harness.Names{"ninja": "ninja^out", "quarry": "configure^out^build-directory"},
	})
}
