package datadir

import (
	"os"
	"os/exec"
	"testing"

	"github.com/quarrylabs/quarry/internal/membership/trust"
)

func TestALedgerThatIsGivenUpIsNotLost(t *testing.T) {
	w := watch{dir: t.TempDir(), layout: layouts[trust.RoleScheduler], held: map[string]*os.File{}}
	defer w.close()
	for _, move := range []struct{ script, lost string }{
		{"mkdir store", ""},
		{"mv store damaged; mkdir fork-1", ""},
		{"mv damaged fork-1/store", ""},
		{"true", ""},
		{"mkdir store", ""},
		{"rmdir store", "store"},
	} {
		command := exec.Command("sh", "-ec", move.script)
		command.Dir = w.dir
		if err := command.Run(); err != nil {
			t.Fatal(err)
		}
		if lost := w.lost(); lost != move.lost {
			t.Errorf("after %q it has lost %q", move.script, lost)
		}
	}
}
