// Package testkit has what tests of every package share: needing a tool, and showing a bug that is still open.
package testkit

import (
	"os"
	"os/exec"
	"testing"
)

// Need ends the test, as Lacks does, unless each of the programs is installed.
func Need(t testing.TB, programs ...string) {
	t.Helper()
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			Lacks(t, program)
		}
	}
}

// Lacks skips a test for want of something that .ci/run installs. In CI, it fails the test.
func Lacks(t testing.TB, what string) {
	t.Helper()
	if os.Getenv("CI") != "" {
		t.Fatalf("%s is not installed, and CI must run this test", what)
	}
	t.Skipf("%s is not installed", what)
}
