package builder

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/wire"
)

// removeUntil does as rm -r does, and stops once it has removed a file of that name.
func (f *farm) removeUntil(dir, last string) (reached bool) {
	opened, err := os.Open(dir)
	f.check(err)
	defer opened.Close()
	entries, err := opened.ReadDir(0) // in the file system's order
	f.check(err)
	for _, entry := range entries {
		path := dir + "/" + entry.Name()
		if entry.Type() == fs.ModeDir && f.removeUntil(path, last) {
			return true
		}
		if f.check(os.Remove(path)); entry.Name() == last {
			return true
		}
	}
	return false
}

func TestAStepWhoseDirectoryIsBeingRemovedIsHandedBack(t *testing.T) {
	dir := t.TempDir()
	f := startFarm(t, dir)
	f.lease(1, "echo first >out; while [ -e out ]; do sleep 0.01; done; echo last >>out")
	var outs []string
	for ; len(outs) == 0; time.Sleep(time.Millisecond) {
		outs, _ = filepath.Glob(dir + "/scratch-*/b*/u/out")
	}
	f.removeUntil(filepath.Dir(filepath.Dir(outs[0])), "out")
	f.requireFault(wire.Fault_CAUSE_BUILDER)
	f.requireRecovery()
}
