package runner

import (
	"os"
	"path/filepath"
	"testing"
)

func TestATerminalIsSeenAndItsTimingsAreRead(t *testing.T) {
	program := filepath.Join(t.TempDir(), "quarry")
	script := "#!/bin/sh\n[ -t 2 ] && echo terminal\n" +
		"printf '\\rwaiting\\033[KTimings: seal 0.250 s, wait 1.000 s.\\n' >&2\n"
	if err := os.WriteFile(program, []byte(script), 0o755); err != nil {
		t.Fatal(err)
	}
	for terminal, want := range map[bool]string{true: "terminal\n", false: ""} {
		out, cost, err := Client{Program: program, Terminal: terminal}.Run(t.Context(), "build")
		if string(out) != want || cost.Phases["seal"] != 0.25 || cost.Phases["wait"] != 1 || err != nil {
			t.Errorf("with Terminal %v, got %q, %v and %v", terminal, out, cost.Phases, err)
		}
	}
}
