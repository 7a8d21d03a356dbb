package gocacheprog

import (
	"errors"
	"os"
	"os/exec"
	"testing"
	"testing/fstest"
	"time"
)

func TestANewCoverageProfileIsNoEdit(t *testing.T) {
	for name, each := range map[string]struct {
		before, after string // the first compiler's start
		want          error
	}{
		"in the module":              {"touch coverage.out ../beside", ":", nil},
		"in a package":               {"touch p/coverage.out", ":", nil},
		"beside a source that goes":  {"touch p/coverage.out", "rm p/p.go", errEdited},
		"beside one that comes too":  {"touch coverage.out q.go", "rm q.go", errEdited},
		"in a package that is moved": {"mv p ../was && mv ../other p && touch p/coverage.out", ":", errEdited},
		"in a module that is moved":  {"cd .. && mv m was && mv other m && touch m/coverage.out", ":", errEdited},
	} {
		t.Run(name, func(t *testing.T) {
			dir, module := t.TempDir(), &fstest.MapFile{Data: []byte("module m\n")}
			err := os.CopyFS(dir, fstest.MapFS{"m/go.mod": module, "m/p/p.go": {}, "other/go.mod": module})
			t.Chdir(dir + "/m")
			t.Setenv("GOWORK", "off")
			t.Setenv("GOROOT", t.TempDir())
			w := beginWatch()
			err = errors.Join(err, exec.Command("sh", "-c", each.before).Run(), os.Chdir(dir+"/m"))
			time.Sleep(2 * clockTick)
			compiling := time.Now()
			if err := errors.Join(err, exec.Command("sh", "-c", each.after).Run()); err != nil {
				t.Fatal(err)
			}
			if err := w.check(compiling); !errors.Is(err, each.want) {
				t.Errorf("got %v", err)
			}
		})
	}
}
