package execute

import (
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/quarrylabs/quarry/internal/steplog"
)

// removeUntil removes the files of a tree as rm -r meets them, or by their names, and stops after the one named last.
func removeUntil(dir, last string, sorted bool) (reached bool) {
	opened, err := os.Open(dir)
	if err != nil {
		return false
	}
	defer opened.Close()
	entries, _ := opened.ReadDir(0) // in the file system's order
	if sorted {
		slices.SortFunc(entries, func(a, b os.DirEntry) int { return strings.Compare(a.Name(), b.Name()) })
	}
	return slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
		path := dir + "/" + entry.Name()
		if !entry.IsDir() {
			return os.Remove(path) == nil && entry.Name() == last
		}
		return removeUntil(path, last, sorted)
	})
}

func TestEmptyingTheBuildersDirectoryReachesNoRunOnDisk(t *testing.T) {
	inEachMode(t, func(t *testing.T, m mode) {
		for _, sorted := range []bool{false, true} {
			for _, ending := range []string{"echo last >>out", "cat out"} {
				r, reached := m.newRig(t, 1<<30), false
				r.useDisk()
				meddle := sync.OnceFunc(func() {
					reached = removeUntil(r.config.Dir, "out", sorted)
					_ = syscall.Kill(process("perl"), syscall.SIGURG)
				})
				hooks := Hooks{Printed: &steplog.Buffer{Echo: onPrint(meddle)}}
				attempt, err := r.tryWith(hooks, shell("echo first >out; "+awaitMeddler+ending, "out"))
				if reached || err != nil || !strings.HasPrefix(string(r.bytes(attempt.Outputs[0].Ref)), "first\n") {
					t.Errorf("its file was removed: %t, and it gave %v, %v", reached, attempt.Outputs, err)
				}
			}
		}
	})
}
