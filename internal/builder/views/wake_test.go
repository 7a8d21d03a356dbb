package views

import (
	"fmt"
	"strings"
	"testing"
)

func TestDearPagesAreDroppedBehindTheirReader(t *testing.T) {
	f := mount(t, nil)
	f.mu.Lock()
	f.pagesAreDear = func() bool { return true }
	f.mu.Unlock()
	all := files{}
	for i := range 3 {
		all[fmt.Sprint(i)] = strings.Repeat(fmt.Sprint(i, "23456789"), 600_001)
	}
	v := f.inputs(all)
	must(t, v.Await(""))
	first := identity{path: "0", node: v.tree.Find("0")}
	must(t, f.looker.Call("Looker.Pin", []string{v.Name() + "/0"}, new(string)))
	for range 2 {
		for i := range len(all) {
			f.expect(v, fmt.Sprint(i))
		}
		eventually(t, func() bool {
			f.wake.mu.Lock()
			defer f.wake.mu.Unlock()
			return !f.wake.dropping
		})
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if served := f.files[first].served; served < 2*first.node.Size {
		t.Errorf("%d bytes were served, of twice %d", served, first.node.Size)
	}
}
