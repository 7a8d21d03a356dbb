package demo_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestDemoNeedsOnlyTheProgram(t *testing.T) {
	program := filepath.Join(t.TempDir(), "quarry")
	if out, err := exec.Command("go", "build", "-o", program, "../../cmd/quarry").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	scratch := t.TempDir()
	demo := exec.CommandContext(t.Context(), program, "demo", "--steps", "70")
	demo.Dir, demo.Env = scratch, []string{"TMPDIR=" + scratch}
	out, err := demo.CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	rest := string(out)
	for _, want := range []string{
		"1. Build it cold", " ran, 0 cached",
		"2. Build it again", " 0 ran",
		"3. Edit a comment", " 2 ran", "unit00.c changed, but its output did not",
		"4. Edit the code", " 5 ran", "unit00.c.o changed", "lib.a changed",
	} {
		var found bool
		if _, rest, found = strings.Cut(rest, want); !found {
			t.Fatalf("%q is missing or out of order in:\n%s", want, out)
		}
	}
	if left, _ := os.ReadDir(scratch); len(left) > 0 {
		t.Errorf("it left %v behind", left)
	}
}
