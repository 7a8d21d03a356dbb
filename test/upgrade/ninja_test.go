package upgrade_test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

func TestABuildDirectoryOfTheLastReleaseGoesOn(t *testing.T) {
	takeOverBuildDirectory(t, harness.LastRelease, false)
}

// Release 0.9 guessed the options, so they are asked about once. Its records and variables still serve.
func TestABuildDirectoryOfReleaseNineGoesOn(t *testing.T) {
	takeOverBuildDirectory(t, harness.NinthRelease, true)
}

func takeOverBuildDirectory(t *testing.T, release string, asks bool) {
	testkit.Need(t, "cmake", "ninja")
	t.Parallel()
	dir := harness.TempDir(t)
	run := func(line string) string {
		t.Helper()
		shell := exec.Command("sh", "-ec", line)
		shell.Dir, shell.Env = dir, []string{
			"PATH=/usr/local/bin:/usr/bin:/bin", "HOME=" + dir + "/home",
			"OLD=" + harness.ProgramAt(t, release), "NEW=" + harness.Program(t),
		}
		output, err := shell.CombinedOutput()
		if err != nil {
			t.Fatalf("%s: %v\n%s", line, err, output)
		}
		return string(output)
	}
	run(`mkdir home p; echo 1 >p/VERSION; cat >p/CMakeLists.txt <<'END'
cmake_minimum_required(VERSION 3.16)
project(p NONE)
option(FAST "" OFF)
file(STRINGS VERSION version)
file(WRITE ${CMAKE_BINARY_DIR}/answer "${FAST} $ENV{WORD} ${version}")
END
WORD=mine cmake -G Ninja -S p -B build -DFAST=ON`)
	if output := run("WORD=mine $OLD ninja -C build"); strings.Contains(output, "no private view") {
		t.Skip(output)
	}
	run("sleep 0.02; echo 2 >p/VERSION")
	build := "$NEW ninja -C build --strict"
	if asks {
		if output := run("! $NEW ninja -C build"); !strings.Contains(output, "settings for FAST") {
			t.Fatalf("it does not ask about the option:\n%s", output)
		}
		build += " --keep-settings"
	}
	if output := run(build); strings.Contains(output, "warning") {
		t.Errorf("it drops what the last release has left:\n%s", output)
	}
	if got := run("cat build/answer"); got != "ON mine 2" {
		t.Errorf("the file has %q", got)
	}
	for _, turn := range []struct{ program, version string }{{"OLD", "3"}, {"NEW", "4"}} {
		run("echo " + turn.version + " >p/VERSION; WORD=mine $" + turn.program + " ninja -C build --strict")
		if got := run("cat build/answer"); got != "ON mine "+turn.version {
			t.Errorf("after a turn of the %s program, the file has %q", turn.program, got)
		}
	}
}
