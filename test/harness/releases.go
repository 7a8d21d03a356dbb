package harness

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
)

// LastRelease is the commit of 0.10.
const LastRelease = "f7f284b4"

// NinthRelease is the commit of 0.9.
const NinthRelease = "6021fa1d"

var programsAt sync.Map // from a commit to the function that builds it once

// ProgramAt returns the path of quarry as it was at a commit of this repository, which it builds once.
func ProgramAt(t testing.TB, commit string) string {
	t.Helper()
	root := SourcePath(t, ".")
	if exec.Command("git", "-C", root, "cat-file", "-e", commit).Run() != nil {
		testkit.Lacks(t, "git's history back to "+commit)
	}
	once, _ := programsAt.LoadOrStore(commit, sync.OnceValues(func() (string, error) { return buildAt(root, commit) }))
	path, err := once.(func() (string, error))()
	Check(t, err)
	return path
}

func buildAt(root, commit string) (string, error) {
	dir := filepath.Join(scratch, commit)
	for _, argv := range [][]string{
		{"git", "-C", root, "archive", "--prefix", commit + "/", "-o", dir + ".tar", commit},
		{"tar", "-C", scratch, "-xf", dir + ".tar"},
		{"go", "build", "-C", dir, "-buildvcs=false", "-trimpath", "-o", "quarry", "./cmd/quarry"},
	} {
		if output, err := exec.Command(argv[0], argv[1:]...).CombinedOutput(); err != nil {
			return "", fmt.Errorf("%q: %w\n%s", argv, err, output)
		}
	}
	return filepath.Join(dir, "quarry"), nil
}
