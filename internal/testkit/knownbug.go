package testkit

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// showBugs names the variable under which the tests of known bugs run as plain tests, and so fail.
// It shows a bug's whole output, and is off so that the suite passes. Set it while mending one. Unmeasured; no journal
// entry.
const showBugs = "QUARRY_SHOW_BUGS"

// echoedMark is the line in which a script's log repeats its mark, and so the symptom.
var echoedMark = regexp.MustCompile(`(?m)^\s*> known-bug .*$`)

// KnownBug marks a test as expected to fail. The bug is described in journal/bugs/NAME.md, to which
// docs/known-issues.md links. Call it first, after t.Parallel if the test is parallel.
//
// It runs the test in a process of its own, so the bug may be a crash. If that fails and prints
// the symptom, this test is skipped. If it passes, or fails in another way, this test fails.
func KnownBug(t testing.TB, name, symptom string) {
	t.Helper()
	if os.Getenv(showBugs) != "" {
		return
	}
	levels := strings.Split(t.Name(), "/")
	for i, level := range levels {
		levels[i] = "^" + regexp.QuoteMeta(level) + "$"
	}
	alone := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run="+strings.Join(levels, "/"),
		fmt.Sprint("-test.short=", testing.Short()), "-test.timeout="+flag.Lookup("test.timeout").Value.String())
	alone.Env = append(os.Environ(), showBugs+"=1")
	output, err := alone.CombinedOutput()
	switch {
	case err == nil && strings.Contains(string(output), "--- SKIP: "+t.Name()+" "):
		t.Skipf("the known bug %s cannot be shown here:\n%s", name, output)
	case err == nil:
		t.Fatalf("the known bug %s did not show. If it is fixed, remove the mark and its known issue.\n%s", name, output)
	case !strings.Contains(echoedMark.ReplaceAllString(string(output), ""), symptom):
		t.Fatalf("the test of the known bug %s failed without %q: %v\n%s", name, symptom, err, output)
	}
	t.Skipf("failed as expected: see journal/bugs/%s.md", name)
}

// KnownLimit is KnownBug for what no design can mend. journal/bugs/NAME.md has the proof. It is a known issue too.
func KnownLimit(t testing.TB, name, symptom string) {
	t.Helper()
	KnownBug(t, name, symptom)
}
