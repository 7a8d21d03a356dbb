package testkit

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// GitScript runs a shell script in a new directory, whose path it returns. The script's git has a name to commit
// with, and none of this machine's settings. In it, "put FILE..." writes files that hold their own names.
func GitScript(t testing.TB, script string) string {
	t.Helper()
	dir, err := filepath.EvalSymlinks(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	GitScriptIn(t, dir, script)
	return dir
}

// GitScriptIn is GitScript in a given directory. It returns what the script prints, without the last line's end.
func GitScriptIn(t testing.TB, dir, script string) string {
	t.Helper()
	Need(t, "git")
	const put = `put() { for name; do mkdir -p -- "$(dirname -- "$name")"; echo "$name" >"$name"; done; }; `
	var messages strings.Builder
	shell := exec.CommandContext(t.Context(), "sh", "-ec", put+script)
	shell.Dir, shell.Stderr = dir, &messages
	shell.Env = append(os.Environ(), "GIT_CONFIG_NOSYSTEM=1", "GIT_CONFIG_GLOBAL=/dev/null",
		"GIT_CONFIG_PARAMETERS='user.name=Ada' 'user.email=ada@example.test' 'init.defaultBranch=main' "+
			"'protocol.file.allow=always'")
	output, err := shell.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s%s", script, err, output, &messages)
	}
	return strings.TrimSuffix(string(output), "\n")
}
