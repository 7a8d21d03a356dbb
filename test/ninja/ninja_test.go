// Package ninja_test checks "quarry ninja" from outside, on a real cluster.
//
// Each file testdata/GROUP/CASE.txtar is a testscript that builds a project, edits it and
// builds it again. Every build is compared, byte for byte, with a clean build by real ninja
// at the same path, and may lose no file that ninja would have kept. commands_test.go and
// verdicts_test.go describe the commands that the scripts use.
//
// Scripts also name the edges that may run. The groups are:
//
//   - language, habits: The manifest language, ninja's options, failures and bad input.
//   - machine: The user's environment, network, limits, modes and system files, and what may leave the machine.
//   - edits: Only what changed runs. Outputs are disturbed, and ninja and Quarry take turns in one directory.
//   - rules: The user's files and actions, which come before a clean build, and edges that share files.
//   - unlisted: Inputs that the manifest does not list. Each case runs with absolute and with relative source paths.
//   - checkouts: A second checkout, and the ways in which its path reaches an output.
//   - cmake, meson: A small project of each kind.
//
// To run them:
//
//	go test ./test/ninja                               # needs ninja, cc, c++, cmake, meson, clang, gdb and git
//	go test ./test/ninja -run Scripts/unlisted/incbin -v
//	go test ./test/ninja -stand-in clean               # checks the cases: a clean build by ninja passes them
//	go test ./test/ninja -stand-in incremental         # shows which of them fool ninja itself
package ninja_test

import (
	"crypto/rand"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/quarrylabs/quarry/internal/ninja/local"
	"github.com/quarrylabs/quarry/internal/ninja/view"
	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

var standIn = flag.String("stand-in", "", `test the cases themselves, with real ninja in quarry's place:
"clean" starts afresh each time and passes every case, "incremental" fails those that fool ninja`)

// systemPath is a step's PATH. Scripts have it too, so that both builds use the same tools.
const systemPath = "/usr/local/bin:/usr/bin:/bin"

var groups = []struct {
	name, dir string
	tools     []string
	// relative makes the plain project name its sources as Meson does, and not as CMake does.
	relative bool
}{
	{name: "cmake", dir: "cmake", tools: []string{"cmake", "c++", "gdb", "git"}},
	{name: "meson", dir: "meson", tools: []string{"meson", "gdb", "git"}},
	{name: "language", dir: "language"},
	{name: "habits", dir: "habits"},
	{name: "machine", dir: "machine"},
	{name: "edits", dir: "edits"},
	{name: "rules", dir: "rules", tools: []string{"cmake", "git"}},
	{name: "unlisted", dir: "unlisted"},
	{name: "relative", dir: "unlisted", relative: true},
	{name: "checkouts", dir: "checkouts"},
}

func TestMain(m *testing.M) {
	local.Main()
	view.Main()
	harness.Main(m)
}

func TestScripts(t *testing.T) {
	need(t, "ninja", "cc")
	// Meson uses ccache if it finds it, which overlooks a header that is new on the search path.
	env := []string{"PATH=" + systemPath, "CCACHE_DISABLE=1", "PROJECTS=" + harness.SourcePath(t, "test/ninja/testdata/projects")}
	// gdb would write Python's caches under /usr, which changes the system image of every builder on the machine.
	env = append(env, "PYTHONDONTWRITEBYTECODE=1")
	if *standIn == "" {
		if err := view.Available(t.TempDir() + "/views"); err != nil {
			t.Skip(err)
		}
		cluster := harness.Up(t, "--builders", "2", "--slots", "16")
		env = append(env, "QUARRY="+harness.Program(t), "QUARRY_CONFIG="+cluster.Config())
	}
	for _, group := range groups {
		t.Run(group.name, func(t *testing.T) {
			t.Parallel()
			need(t, group.tools...)
			testscript.Run(t, testscript.Params{
				Dir:                filepath.Join("testdata", group.dir),
				Cmds:               commands,
				RequireUniqueNames: true,
				Condition:          condition,
				Setup: func(script *testscript.Env) error {
					script.Vars = append(script.Vars, env...)
					// Every compile has this flag, so cases share no results, and LTO repeats itself.
					script.Setenv("SEED", "-frandom-seed="+rand.Text())
					if group.relative {
						script.Setenv("SRC", "..")
					}
					return setUp(script, harness.NewGate(t))
				},
			})
		})
	}
}

// condition knows "[root]".
func condition(name string) (bool, error) {
	if name != "root" {
		return false, fmt.Errorf("unknown condition %q", name)
	}
	return os.Geteuid() == 0, nil
}

func need(t testing.TB, tools ...string) {
	t.Helper()
	for _, tool := range tools {
		if !slices.ContainsFunc(filepath.SplitList(systemPath), func(dir string) bool {
			_, err := exec.LookPath(filepath.Join(dir, tool))
			return err == nil
		}) {
			testkit.Lacks(t, tool+" in "+systemPath)
		}
	}
}
