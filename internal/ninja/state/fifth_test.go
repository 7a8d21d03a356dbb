package state

import (
	"reflect"
	"testing"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
)

// The fifth version wrote the file in /mnt/p, after one edge: cat in >out; test -e absent || echo side >side.
// Never change it: it stands for build directories that users have.
func TestTheFifthVersionsStateKeepsOnlyItsWrites(t *testing.T) {
	saved := stored{Kept: newKept("")}
	check(t, read("testdata/044ef29", &saved))
	files, _ := saved.Files.Load(nil)
	r := saved.Kept.Records["out"]
	if saved.Kept.Dir != "/mnt/p" || r == nil {
		t.Fatalf("got %+v", saved.Kept)
	}
	id := func(name string) disk.ID { return files.Below(disk.Root, "/mnt/p/"+name) }
	if r.Command != 0 || len(r.Found) > 0 {
		t.Errorf("it is not in doubt: %+v", r)
	}
	for _, name := range []string{"out", "side"} {
		if w := r.Write(id(name)); w == nil || w.Before != disk.Absent || w.After == disk.Absent {
			t.Errorf("its write of %s is %+v", name, w)
		}
	}
}

// The sixth version wrote this for the same edge. Never change it either.
func TestTheSixthVersionsStateIsWholeAfterASave(t *testing.T) {
	old := stored{Kept: newKept("")}
	check(t, read("testdata/f4f53a56", &old))
	s := &State{Kept: old.Kept, Changed: true}
	s.Files, _ = old.Files.Load(nil)
	s.Dir = t.TempDir()
	want := s.Records["out"]
	if want.Entry[7] = 1; want.Command == 0 || len(want.Found) == 0 || len(want.Missed) == 0 || len(want.Wrote) != 2 {
		t.Fatalf("got %+v", want)
	}
	check(t, s.Save())
	s, err := Load(s.Dir)
	if check(t, err); !reflect.DeepEqual(s.Records["out"], want) {
		t.Errorf("got %+v, want %+v", s.Records["out"], want)
	}
}
