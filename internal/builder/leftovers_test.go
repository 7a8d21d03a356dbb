package builder

import (
	"os"
	"path/filepath"
	"testing"
)

func TestABuilderKnowsTheLeftoversOfEveryRelease(t *testing.T) {
	for name, c := range map[string]struct {
		holds    []string
		leftover bool
	}{
		"scratch-quarry-17":  {[]string{"."}, true},
		"scratch-730926650":  {[]string{"blobs", "b2/u", "b2/w"}, true},
		"scratch-3983545956": {[]string{"blobs", "alarm/alarm"}, true},
		"scratch-2024":       {[]string{"blobs", "backup"}, false},
		"scratch-copy":       {[]string{"blobs", "alarm/alarm"}, false},
	} {
		dir := t.TempDir()
		for _, path := range c.holds {
			if err := os.MkdirAll(filepath.Join(dir, name, path), 0o700); err != nil {
				t.Fatal(err)
			}
		}
		if entries, err := os.ReadDir(dir); err != nil || isLeftover(dir, entries[0]) != c.leftover {
			t.Errorf("%s: want leftover %v (%v)", name, c.leftover, err)
		}
	}
}
