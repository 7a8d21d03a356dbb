package state

import (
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
