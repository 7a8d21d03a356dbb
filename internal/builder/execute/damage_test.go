package execute

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/builder/guard"
	"github.com/quarrylabs/quarry/internal/content"
)

func (r *rig) find(pattern string) []string {
	paths, _ := filepath.Glob(r.config.Dir + "/" + pattern)
	if len(paths) == 0 {
		r.Fatalf("nothing matches %s", pattern)
	}
	return paths
}

func flip(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteString("!")
	return errors.Join(err, file.Close())
}

func TestNoOutcomeComesFromADamagedInput(t *testing.T) {
	harms := map[string]func(string) error{
		"flip": flip, "remove": os.Remove,
		"truncate": func(path string) error { return os.Truncate(path, 0) },
		"chmod":    func(path string) error { return os.Chmod(path, 0o755) },
	}
	for place, pattern := range map[string]string{"cache": "blobs/*/*", "layer": "l*/src/d1/f7", "delta": "b*/d/loose"} {
		for name, harm := range harms {
			for _, blind := range []bool{false, true} {
				if place == "cache" && name == "remove" {
					continue // the step's own links are whole
				}
				t.Run(fmt.Sprintf("%s %s blind=%v", name, place, blind), func(t *testing.T) {
					r := newRig(t, 1<<30)
					if blind {
						r.guard.Close()
					}
					inputs := append(r.mounts(files{"loose": "x"}), r.mount("src", numbered("d", 20, 5)))
					r.config.Starting = func() {
						for _, path := range r.find(pattern) {
							if err := harm(path); err != nil {
								t.Error(err)
							}
						}
					}
					if _, err := r.try(shell("cat loose src/d1/f7 >out", "out"), inputs...); !errors.Is(err, guard.ErrDamaged) {
						t.Errorf("got %v", err)
					}
				})
			}
		}
	}
}

func TestDamageThroughAnotherStepsOutputIsNoticed(t *testing.T) {
	r := newRig(t, 1<<30)
	first, err := r.Run(t.Context(), r.taskOf(shell("echo made >out", "out"), nil), func() {})
	defer first.Release()
	if err != nil {
		t.Fatal(err)
	}
	r.config.Starting = func() { err = flip(r.find("b*/u/out")[0]) }
	if _, got := r.try(copyInputs, content.Mount{Path: "in", Node: first.Outputs[0].Node}); !errors.Is(got, guard.ErrDamaged) {
		t.Errorf("got %v after %v", got, err)
	}
}

func TestRotIsFound(t *testing.T) {
	r := newRig(t, 1<<30)
	r.output(copyInputs, r.mounts(files{"in": "good"})...)
	r.guard.Close() // rot raises no event
	hurry := func(int64) bool { return true }
	if r.blobs.Rehash(hurry); r.TestDisk() != nil {
		t.Fatal(r.TestDisk())
	}
	path := r.find("blobs/*/*")[0]
	var before unix.Stat_t
	if err := errors.Join(unix.Stat(path, &before), flip(path), unix.UtimesNano(path, []unix.Timespec{before.Atim, before.Mtim})); err != nil {
		t.Fatal(err)
	}
	if r.blobs.Rehash(hurry); !errors.Is(r.TestDisk(), guard.ErrDamaged) {
		t.Errorf("got %v", r.TestDisk())
	}
}
