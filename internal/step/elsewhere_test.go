package step

import (
	"strings"
	"testing"
)

func TestMountsElsewhereHaveOtherLengthsAndTheOtherOrder(t *testing.T) {
	for length := range 100 {
		own := []Place{{"a", "/home/p" + strings.Repeat("x", length)}, {"b", "/home/out"}, {"c", "/var/ci"}}
		c := &Command{Run: []string{"cc"}, Workspace: &Workspace{Mounts: own, Dir: "/home/out"}}
		moved := c.Elsewhere(func(Place) bool { return false }).Workspace.Mounts
		for i, mount := range own {
			if other := moved[i].Path; len(other) == len(mount.Path) || (other < "/usr") == (mount.Path < "/usr") {
				t.Fatalf("%s is moved to %s", mount.Path, other)
			}
			for j := range i {
				if (own[j].Path < mount.Path) == (moved[j].Path < moved[i].Path) {
					t.Fatalf("%v are moved to %v", own, moved)
				}
			}
		}
	}
}
