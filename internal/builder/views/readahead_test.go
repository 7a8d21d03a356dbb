package views

import (
	"fmt"
	"maps"
	"testing"
)

func TestOnlyWhatTheKernelMayLackIsReadAhead(t *testing.T) {
	f := mount(t, nil)
	first := files{"a/lib": "a", "b/lib": "b", "b/empty": "", "link": "->a"}
	for i := range 20 {
		first[fmt.Sprint("same/", i)] = fmt.Sprint(i)
	}
	second := maps.Clone(first)
	second["b/lib"] = "changed"
	readAhead := func(all files, succeeds bool) (dirs, files []string) {
		v := f.inputs(all)
		defer v.Release()
		must(t, v.Await(""))
		v.ReadAhead(func(toList, toRead []string) bool {
			dirs, files = toList, toRead
			var pins []string // so that a machine that is short of memory forgets none
			for path := range all {
				pins = append(pins, v.Name()+"/"+path)
			}
			must(t, f.looker.Call("Looker.Pin", pins, new(string)))
			return succeeds
		})
		return dirs, files
	}
	for _, succeeds := range []bool{false, true} {
		if dirs, files := readAhead(first, succeeds); len(dirs) != 4 || len(files) != 22 {
			t.Errorf("at first it reads %q and %q", dirs, files)
		}
	}
	if dirs, files := readAhead(first, true); len(dirs)+len(files) > 0 {
		t.Errorf("it reads %q and %q again", dirs, files)
	}
	if got, want := fmt.Sprint(readAhead(second, true)), "[./ ./b] [b/lib]"; got != want {
		t.Errorf("after an edit it reads %s, want %s", got, want)
	}
}
