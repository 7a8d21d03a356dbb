package disk

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"pgregory.net/rapid"
)

// A table that is rescanned, saved, compacted and loaded between changes must answer as a new one does.
func TestRememberingNeverChangesAnAnswer(t *testing.T) {
	base, err := filepath.EvalSymlinks(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	var names []string
	for i := range missesPerListing + 4 {
		names = append(names, fmt.Sprint("d/", i))
	}
	names = append(names, "d", "e", "e/0", "d/0/0")
	rapid.Check(t, func(t *rapid.T) {
		dir, err := os.MkdirTemp(base, "")
		if err != nil {
			t.Fatal(err)
		}
		name := rapid.Map(rapid.SampledFrom(append(names[:2:2], names[len(names)-5:]...)), func(name string) string { return dir + "/" + name })
		table := New()
		t.Repeat(map[string]func(*rapid.T){ // most changes fail, which is a change like any other
			"write":  func(t *rapid.T) { _ = os.WriteFile(name.Draw(t, "file"), []byte{rapid.Byte().Draw(t, "byte")}, 0o644) },
			"mkdir":  func(t *rapid.T) { _ = os.MkdirAll(name.Draw(t, "dir"), 0o755) },
			"link":   func(t *rapid.T) { _ = os.Symlink(name.Draw(t, "target"), name.Draw(t, "link")) },
			"move":   func(t *rapid.T) { _ = os.Rename(name.Draw(t, "from"), name.Draw(t, "to")) },
			"remove": func(t *rapid.T) { _ = os.RemoveAll(name.Draw(t, "path")) },
			"reload": func(t *rapid.T) {
				saved := table.Save()
				var keep []bool
				if rapid.Bool().Draw(t, "compact") {
					keep = rapid.SliceOfN(rapid.Bool(), table.Len(), table.Len()).Draw(t, "keep")
				}
				table, _ = saved.Load(keep)
			},
			"": func(t *rapid.T) {
				table.Rescan()
				fresh := New()
				for _, name := range names {
					sign := func(table *Table) Signature { return table.Sign(table.Resolve(Root, dir+"/"+name, true, nil), Opened) }
					if sign(table) != sign(fresh) {
						t.Fatalf("%s is remembered wrongly", name)
					}
				}
			},
		})
	})
}
