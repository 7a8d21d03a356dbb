package views

import (
	"fmt"
	"maps"
	"testing"
)

// readAhead returns what a view asks for. It pins the files, so that a machine that is short of memory forgets none.
func (f *fixture) readAhead(all files, readSet ReadSet, succeeds bool) (asked Reading) {
	v := f.inputs(all)
	defer v.Release()
	must(f.t, v.Await(readSet))
	v.ReadAhead(readSet, func(r Reading) bool {
		var pins []string
		for path := range all {
			pins = append(pins, v.Name()+"/"+path)
		}
		must(f.t, f.looker.Call("Looker.Pin", pins, new(string)))
		asked = r
		return succeeds
	})
	return asked
}

func TestOnlyWhatTheKernelMayLackIsReadAhead(t *testing.T) {
	f := mount(t, nil)
	first := files{"a/lib": "a", "b/lib": "b", "b/other": "o", "link": "->a"}
	for i := range 20 {
		first[fmt.Sprint("same/", i)] = fmt.Sprint(i)
	}
	for _, succeeds := range []bool{false, true} {
		if r := f.readAhead(first, "", succeeds); len(r.Dirs) != 4 || len(r.Files) != 23 {
			t.Errorf("at first it reads %v", r)
		}
	}
	if got := fmt.Sprint(f.readAhead(first, "", true)); got != "{[] [] []}" {
		t.Errorf("it reads %s again", got)
	}
	second := maps.Clone(first)
	second["b/lib"] = "changed"
	if got, want := fmt.Sprint(f.readAhead(second, "", true)), "{[. b] [b/lib] [b/other]}"; got != want {
		t.Errorf("after an edit it reads %s, want %s", got, want)
	}
}

func TestOfAReadSetOnlyItsFilesAndTheirDirectoriesAreReadAhead(t *testing.T) {
	tree := files{"a/b/BUILD": "1", "a/b/source": "2", "a/c/source": "3", "WORKSPACE": "4"}
	const readSet = "a/b/BUILD\x00WORKSPACE\x00gone\x00"
	if got, want := fmt.Sprint(mount(t, nil).readAhead(tree, readSet, true)), "{[. a a/b] [a/b/BUILD WORKSPACE] []}"; got != want {
		t.Errorf("it reads %s, want %s", got, want)
	}
}
