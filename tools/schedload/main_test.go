package main

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestASmallFleetRunsEachStepOnce(t *testing.T) {
	quarry := filepath.Join(t.TempDir(), "quarry")
	if out, err := exec.CommandContext(t.Context(), "go", "build", "-o", quarry, "../../cmd/quarry").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	var report strings.Builder
	err := run(t.Context(), &report, options{quarry: quarry, builders: 3, slots: 2, builds: 2, steps: 50})
	if err != nil || !strings.HasPrefix(report.String(), "100 steps") {
		t.Errorf("got %q, %v", report.String(), err)
	}
}
