package views

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/quarrylabs/quarry/internal/content"
)

// Few names make edits meet what the kernel has cached: a miss, a listing, or another kind of file.
func TestAViewShowsItsTreeWhateverItShowedBefore(t *testing.T) {
	t.Run("full listings", func(t *testing.T) { checkHistories(t, false) })
	t.Run("bare listings", func(t *testing.T) { checkHistories(t, true) })
}

func checkHistories(t *testing.T, bare bool) {
	f := mount(t, nil)
	if bare {
		f.mu.Lock()
		f.mostListedInFull = 0
		f.mu.Unlock()
	}
	paths := rapid.Map(rapid.SliceOfN(rapid.SampledFrom([]string{"a", "b", "c"}), 1, 3), func(names []string) string {
		return strings.Join(names, "/")
	})
	texts := rapid.SampledFrom([]string{"", "one", "two", "three", "#!one", "->/none/1", "->/none/2", "/"})
	every := []string{""}
	for i := 0; len(every) < 1+3+9+27; i++ {
		for _, name := range []string{"a", "b", "c"} {
			every = append(every, strings.TrimPrefix(every[i]+"/"+name, "/"))
		}
	}
	takings, names := 0, map[string]bool{}
	rapid.Check(t, func(t *rapid.T) {
		all := files{}
		for i := range 40 { // so that the trees resemble each other
			all[fmt.Sprint("same/", i)] = "same"
		}
		var held []*View
		defer func() {
			for _, v := range held {
				v.Release()
			}
		}()
		check := func(t *rapid.T, paths []string) {
			for _, v := range held {
				for _, path := range paths {
					if got, err := f.look(v, path); err != nil || got != describe(f.store, v.tree, path) {
						t.Fatalf("%s/%s is %q, %v; want %q", v.Name(), path, got, err, describe(f.store, v.tree, path))
					}
				}
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"edit and take": func(t *rapid.T) {
				for _, gone := range rapid.SliceOfN(paths, 0, 2).Draw(t, "removed") {
					maps.DeleteFunc(all, func(path, _ string) bool { return strings.HasPrefix(path+"/", gone+"/") })
				}
				maps.Copy(all, rapid.MapOfN(paths, texts, 0, 3).Draw(t, "written"))
				for keep := rapid.IntRange(0, 1).Draw(t, "kept"); len(held) > keep; held = held[1:] {
					held[0].Release()
				}
				v, err := f.Inputs(t.Context(), f.tree(all))
				must(t, err)
				held, names[v.Name()] = append(held, v), true
				takings++
			},
			"look at some": func(t *rapid.T) { check(t, rapid.SliceOfN(paths, 1, 6).Draw(t, "paths")) },
			"look at all":  func(t *rapid.T) { check(t, every) },
			"list": func(t *rapid.T) { // which caches no miss
				check(t, slices.DeleteFunc(slices.Clone(every), func(path string) bool {
					return len(held) == 0 || held[0].tree.Find(path).Kind != content.KindDirectory
				}))
			},
			"pin others": func(t *rapid.T) {
				var pins []string
				for _, v := range held {
					for _, path := range rapid.SliceOfN(rapid.SampledFrom(every[1:13]), 0, 6).Draw(t, "pinned") {
						pins = append(pins, v.Name()+"/"+path)
					}
				}
				must(t, f.looker.Call("Looker.Pin", pins, new(string)))
			},
			"the kernel forgets": func(t *rapid.T) {
				if len(held) == 0 {
					t.Skip()
				}
				path := rapid.SampledFrom([]string{"", "a", "b"}).Draw(t, "forgotten")
				f.mu.Lock()
				dir, name := f.inodes[1], held[0].Name()
				if path != "" {
					dir, name = dir.children[name], path
				}
				f.mu.Unlock()
				if dir != nil {
					f.kernel.EntryNotify(dir.id, name)
				}
			},
		})
	})
	if !t.Failed() && len(names) > takings/4 {
		t.Errorf("%d takings made %d views, so few were changed", takings, len(names))
	}
}

// A listing of several pages may be cached in part.
func TestALongListingChanges(t *testing.T) {
	f := mount(t, nil)
	all, first := files{}, ""
	for i := range 3000 {
		all[fmt.Sprintf("d/file-%04d", i)] = "x"
	}
	for round := range 6 {
		delete(all, fmt.Sprintf("d/file-%04d", 500*round))
		all[fmt.Sprintf("d/file-%04d-new", 2999-500*round)] = "y"
		v := f.inputs(all)
		if round == 0 {
			first = v.Name()
		} else if v.Name() != first {
			t.Fatal("the view was not reused")
		}
		if round%2 == 1 {
			f.shell("find " + v.Name() + "/d -name 'file*' -print -quit")
		} else if got, err := f.look(v, "d"); err != nil || got != describe(f.store, v.tree, "d") {
			t.Fatalf("round %d: another listing, %v", round, err)
		}
		v.Release()
	}
}

// Each history is rare among the random ones.
func TestChangesThatTheKernelCouldMiss(t *testing.T) {
	f := mount(t, nil)
	show := func(all files, looks ...string) (name string) {
		for i := range 40 {
			all[fmt.Sprint("same/", i)] = "same"
		}
		v := f.inputs(all)
		defer v.Release()
		for _, path := range looks {
			f.expect(v, path)
		}
		return v.Name()
	}
	name := show(files{"empty": "/"}, "empty")
	show(files{"empty/new": "text"}, "empty")

	show(files{"d/a": "1"}, "d/a")
	must(t, f.looker.Call("Looker.Pin", []string{name + "/d"}, new(string)))
	show(files{"d": "a file"}, "d")
	show(files{"d/a": "2"}, "d/a")
	must(t, f.looker.Call("Looker.Pin", []string{}, new(string))) // the kernel forgets the first d
	f.shell("true")
	if show(files{"d/a": "3"}, "d/a") != name {
		t.Error("the view was not reused")
	}
}

func TestUnlikeTreesShareABoundedNumberOfViewsAndSpareALargeOne(t *testing.T) {
	f, names := mount(t, nil), map[string]bool{}
	large := func() string {
		v, err := f.Inputs(t.Context(), f.sources(2, mostCounted, 0, ""))
		must(t, err)
		defer v.Release()
		return v.Name()
	}
	first := large()
	for round := range 2 * keptTops {
		all := files{}
		for i := range 12 {
			all[fmt.Sprint("d/", i+round%3)] = fmt.Sprint(round, " ", i)
		}
		v := f.inputs(all)
		for _, path := range []string{"d", "d/0", "d/5", "d/13"} {
			f.expect(v, path)
		}
		names[v.Name()] = true
		v.Release()
	}
	if len(names) > keptTops || large() != first {
		t.Errorf("there are %d views, and the large one was kept: %t", len(names), large() == first)
	}
}
