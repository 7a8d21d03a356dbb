//go:build linux && !portable

package cli

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"
)

// In a container, the holder of a lock may have the id that an ancestor has here.
func TestOnlyAnAncestorItselfLendsItsLock(t *testing.T) {
	parent, lock := strconv.Itoa(os.Getppid()), filepath.Join(t.TempDir(), "lock")
	for holder, want := range map[string]bool{describeProcess(parent): true, parent: false, parent + " pid:[1] 1": false, "": false} {
		if err := os.WriteFile(lock, []byte(holder), 0o666); err != nil {
			t.Fatal(err)
		}
		if got := isLockedByCaller(lock); got != want {
			t.Errorf("held by %q: got %v", holder, got)
		}
	}
}
