package shortage

import (
	"os"
	"path/filepath"
	"testing"
)

func TestRefusedForksAreCountedInTheBuildersCgroupsAlone(t *testing.T) {
	root := t.TempDir()
	write := func(path, text string) {
		path = filepath.Join(root, path)
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	write("system/quarry/pids.events.local", "max 1\n")
	write("system/pids.events.local", "max 20\n")
	write("system/pids.events", "max 5000\n")
	write("system/other/pids.events.local", "max 5000\n")
	write("pids/old/pids.events", "max 300\n")
	files := forkRefusals(root, "8:pids:/old\n4:memory:/system/other\n0::/system/quarry\n")
	if got := files.count(); got != 321 {
		t.Errorf("counted %d", got)
	}
	if write("system/pids.events.local", "max 40\n"); files.count() != 341 {
		t.Errorf("after more refusals, counted %d", files.count())
	}
}
