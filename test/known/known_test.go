// Package known_test runs the scripts in testdata, each of which shows a bug that is still open.
//
// A script uses only the program in QUARRY and the documented files. It exits with 0 if all is right, with 1 for the
// bug, and with 2 if it did not get as far as judging. With CONTROL=1 it leaves out its trigger, and passes. Files
// whose names begin with _ are shared parts. A script goes when its bug is fixed, and a test beside the fix takes over.
package known_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

const (
	// atOnce bounds the clusters that run beside the other packages' tests.
	atOnce = 4
	// tries is how often a script runs before its bug counts as gone, since many depend on an order of events.
	tries = 4
	// quietMachine names the variable under which the scripts run that fill a machine. They take minutes and up to 8 GB,
	// and judge by times, so it is off. Set it on a machine of 8 cores or more that does nothing else. See
	// journal/marked-scripts.md.
	quietMachine = "QUARRY_QUIET_MACHINE"
)

// mark gives the name of a bug's file in the journal, and a part of what the script prints for it.
var mark = regexp.MustCompile(`(?m)^# known-bug (\S+) (.+)$`)

func TestMain(m *testing.M) { harness.Main(m) }

func TestScripts(t *testing.T) {
	if os.Geteuid() != 0 {
		testkit.Lacks(t, "root, for networks of their own")
	}
	testkit.Need(t, "python3", "nft", "tc", "jq", "git", "cmake", "meson", "ninja")
	scripts, err := filepath.Glob(harness.SourcePath(t, "test/known/testdata/[^_]*"))
	harness.Check(t, err)
	t.Setenv("QUARRY_PROGRAM", harness.Program(t)) // each runs in a process of its own, which need not build it again
	places := make(chan struct{}, atOnce)
	var all sync.WaitGroup
	for _, script := range scripts {
		all.Go(func() {
			places <- struct{}{}
			defer func() { <-places }()
			t.Run(filepath.Base(script), func(t *testing.T) { show(t, script) })
		})
	}
	all.Wait()
}

func show(t *testing.T, script string) {
	text, err := os.ReadFile(script)
	harness.Check(t, err)
	marked := mark.FindStringSubmatch(string(text))
	if marked == nil {
		t.Fatal("it has no line `# known-bug NAME SYMPTOM`")
	}
	if strings.Contains(string(text), "\n# needs a quiet machine\n") && os.Getenv(quietMachine) == "" {
		t.Skipf("set %s to run it", quietMachine)
	}
	testkit.KnownBug(t, marked[1], marked[2])
	environment := append(os.Environ(), "QUARRY="+harness.Program(t), "PYTHONDONTWRITEBYTECODE=1")
	if strings.Contains(string(text), "old_release(") {
		environment = append(environment, "QUARRY_OLD="+harness.ProgramAt(t, harness.NinthRelease))
	}
	var output []byte
	for range tries {
		interpreter := map[string]string{".py": "python3", ".sh": "bash"}[filepath.Ext(script)]
		run := exec.CommandContext(t.Context(), interpreter, script)
		run.Dir, run.Env = harness.SourcePath(t, "."), environment
		printed, failure := run.CombinedOutput()
		if failure != nil {
			output, err = printed, failure
		}
		if failure != nil && strings.Contains(string(printed), marked[2]) {
			break
		}
	}
	if exit, ended := errors.AsType[*exec.ExitError](err); ended && exit.ExitCode() == 2 {
		t.Skipf("%s", output)
	} else if err != nil {
		t.Fatalf("%v: %s", err, output)
	} else if strings.Contains(string(text), "\n# wins a race only by chance\n") {
		t.Skipf("it lost its race %d times, which does not prove that the bug is gone", tries)
	}
}
