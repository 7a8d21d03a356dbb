package views

import (
	"fmt"
	"testing"
)

func TestALargeViewHandsOverFilesOnlyToAStepThatWantsThem(t *testing.T) {
	const directories, each = 100, 50
	f := mount(t, nil)
	walk := func(script string) (inodes, lookUps int) {
		v, err := f.Inputs(t.Context(), f.sources(directories, each, 0, script))
		must(t, err)
		t.Cleanup(v.Release)
		if got := f.shell("cd " + v.Name() + " && " + script); got != fmt.Sprint(directories*each) {
			t.Errorf("%s gives %s", script, got)
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		return len(f.files), f.inodes[1].children[v.Name()].demand.asked
	}
	if inodes, _ := walk("for d in *; do ls $d; done | wc -l"); inodes > 0 {
		t.Errorf("listing made %d inodes of files", inodes)
	}
	if _, lookUps := walk("for d in *; do ls -l $d; done | grep -c rw-"); lookUps > directories*each/10 {
		t.Errorf("looking at each file took %d look-ups", lookUps)
	}
}
