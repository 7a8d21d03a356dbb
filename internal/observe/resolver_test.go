package observe

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
	"github.com/quarrylabs/quarry/internal/step"
)

func resolverOf(s store, tree *inode, w *step.Workspace) *Resolver {
	links := map[string]string{"/bin": "usr/bin", "/usr/bin/cc": "/etc/alternatives/cc", "/etc/alternatives/cc": "/usr/bin/gcc"}
	return &Resolver{
		Workspace: w, Root: s.add(tree).Ref, Directories: s.get, System: []string{"/usr", "/bin", "/etc/alternatives"},
		ReadLink: func(path string) (string, error) {
			if target, isLink := links[path]; isLink {
				return target, nil
			}
			return "", fs.ErrInvalid
		},
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func sideBySide(source, build string) *step.Workspace {
	return &step.Workspace{Mounts: []step.Place{{Name: "0", Path: source}, {Name: "1", Path: build}}, Dir: build, Portable: true}
}

func describe(r *Record) string {
	var words []string
	for _, look := range r.Looks {
		words = append(words, look.Path+[]string{Node: "", Names: "/*", Whole: "/**"}[look.Sight])
	}
	if words = slices.Concat(words, r.Outside, r.Programs); r.HoldsPath {
		words = append(words, "holds")
	}
	return strings.Join(words, " ")
}

func TestRecordsHoldNoMoreThanIsNeeded(t *testing.T) {
	tree := treeOf("0/a.c=a", "0/inc/a.h=h", "0/inc/deep/", "0/near->inc/deep", "0/far->/p/src/a.c", "0/cc->/bin/cc", "0/self->/proc/self/cwd", "0/loop->loop", "1/")
	type accesses = []tracer.Access
	look := func(path string) tracer.Access { return tracer.Access{Kind: tracer.Look, Follow: true, Path: path} }
	do := func(kind tracer.Kind, path, other string) tracer.Access {
		return tracer.Access{Kind: kind, Path: path, Other: other}
	}
	for want, run := range map[string]accesses{
		"0/a.c 0/none 1":                {look("/p/src/a.c"), look("/p/src/none/x/y"), look("/p/src/a.c/x"), look("/p")},
		"0/inc/a.h 0/inc/deep 0/near 1": {look("/p/src/near/../a.h")},
		"0/inc/* 0/loop 1":              {do(tracer.List, "/p/src/inc/", ""), look("/p/src/loop")},
		"0/a.c 1":                       {look("/p/build/../src/a.c")},
		"0/a.c 1 holds":                 {look("/p/src/../src/a.c")},
		"0/a.c 0/far 1 holds":           {look("/p/src/far")},
		"0/far 1":                       {do(tracer.Look, "/p/src/far", "")},
		"0/cc 1 /etc/alternatives/cc /usr/bin/cc /usr/bin/gcc holds": {{Kind: tracer.Execute, Follow: true, Path: "/p/src/cc"}},
		"./** 0/self 1 holds":     {look("/p/src/self/x")},
		"0 1 /opt/x/y.h /p/other": {look("/opt/x/y.h"), look("/p/other/../src/a.c")},
		"0 1 /p holds":            {do(tracer.List, "/p", "")},
		"0 1 holds":               {look(HoldsPathMarker)},
		"0 1":                     {do(tracer.Create, "/tmp/cc1.s", ""), look("/tmp/cc1.s")},
		"0 1/lib.a":               {do(tracer.Create, "/p/build/st1", ""), look("/p/build/st1"), do(tracer.Rename, "/p/build/st1", "/p/build/lib.a")},
		"0 1/parent":              {do(tracer.Create, "/p/build/parent/x", "")},
		"0 1/copy":                {look("/p/build/copy"), do(tracer.Create, "/p/build/copy", "")},
		"0 1/d 1/x":               {do(tracer.Create, "/p/build/d", ""), look("/p/build/d/../x")},
		"0/inc/a.h 1":             {look("/tmp/l/a.h"), do(tracer.Symlink, "/tmp/l", "/p/src/inc")},
		"0/inc/** 0/moved 1":      {do(tracer.Rename, "/p/src/inc", "/p/src/moved")},
	} {
		resolver := resolverOf(store{}, tree, sideBySide("/p/src", "/p/build"))
		resolver.Gone = func(path string) bool { return path != "1/lib.a" }
		if got := describe(must(resolver.Resolve(&tracer.Report{Accesses: run}))); got != want {
			t.Errorf("%+v\n got %s\nwant %s", run, got, want)
		}
	}
}

func TestDoubtIsTheWholeTree(t *testing.T) {
	resolver := resolverOf(store{}, treeOf("0/d/e/up->../..", "1/"), sideBySide("/p/src", "/p/build"))
	for _, report := range []tracer.Report{{Unsure: "too many accesses"}, {Accesses: []tracer.Access{
		{Kind: tracer.Rename, Path: "/p/src/d", Other: "/p/build/d"},
	}}, {Accesses: []tracer.Access{
		{Kind: tracer.Create, Path: "/tmp/d"}, {Kind: tracer.Symlink, Path: "/tmp/d/l", Other: "/p/src"}, {Kind: tracer.Rename, Path: "/tmp/d", Other: "/tmp/e"},
	}}, {Accesses: []tracer.Access{
		{Kind: tracer.Symlink, Path: "/tmp/l", Other: "l"}, {Kind: tracer.Symlink, Path: "/tmp/l", Other: "./l"}, {Kind: tracer.Look, Path: "/tmp/l/x"},
	}}} {
		if record := must(resolver.Resolve(&report)); !record.HoldsPath || !slices.Contains(record.Looks, Look{".", Whole}) {
			t.Errorf("%+v gave %s", report, describe(record))
		}
	}
}

// dice draw from so few names that paths often meet.
type dice struct{ *rand.Rand }

func (d dice) one(of ...string) string { return of[d.IntN(len(of))] }

func (d dice) path(most int, of ...string) string {
	names := make([]string, 1+d.IntN(most))
	for i := range names {
		names[i] = d.one(of...)
	}
	return strings.Join(names, "/")
}

func (d dice) relative() string { return d.path(3, "a", "a", "a", "b", "b", "b", "c", "..", "..", ".") }

func (d dice) target() string {
	return d.one("", "", "", "", "", "/p/b/", "/p/s/", "/p/c/", "/build/") + d.relative()
}

func (d dice) edit(tree *inode) {
	nodes := []*inode{nil, newDirectory(), {text: d.one("x", "*x", "y", "yy")}, {text: d.target(), isLink: true}}
	tree.put(d.one("0/", "1/")+d.path(3, "a", "b", "c"), nodes[d.IntN(len(nodes))])
}

// descend returns a path that exists below n, which may be ".", and what is there.
func (d dice) descend(n *inode) (path string, node *inode) {
	if len(n.entries) == 0 || d.IntN(3) == 0 {
		return ".", n
	}
	name := d.one(slices.Sorted(maps.Keys(n.entries))...)
	path, node = d.descend(n.entries[name])
	return strings.TrimSuffix(name+"/"+path, "/."), node
}

// accesses spell the mounts as SOURCE and BUILD, and the way from the one to the other as ACROSS.
func (d dice) accesses(tree *inode) (accesses []tracer.Access) {
	path := func() string { return d.one("SOURCE/", "SOURCE/", "BUILD/", "BUILD/ACROSS/", "/tmp/") + d.relative() }
	for range 1 + d.IntN(4) {
		access, node := tracer.Access{Kind: tracer.Kind(max(1, d.IntN(11)-2)), Path: path()}, newDirectory()
		if d.IntN(2) == 0 {
			access.Path, node = d.descend(tree.entries["0"])
			access.Path = "SOURCE/" + access.Path
		}
		changed := access.Path
		switch access.Kind {
		case tracer.Symlink:
			access.Other = d.one("", "", "SOURCE/") + d.relative()
		case tracer.Rename, tracer.HardLink:
			access.Other = d.one(path(), "BUILD/new")
			changed = access.Other
		case tracer.Look, tracer.List, tracer.Execute:
			access.Follow = d.IntN(4) > 0
			if access.Kind == tracer.Look {
				access.Glance = tracer.Glance(d.IntN(3))
			}
		case tracer.Create, tracer.Remove:
		}
		if accesses = append(accesses, access); access.Kind >= tracer.Create { // use what it made
			below, _ := d.descend(node)
			accesses = append(accesses, tracer.Access{Kind: tracer.Look, Follow: true, Path: changed + "/" + below + d.one("/", "/../../") + d.relative()})
		}
	}
	return accesses
}

type layout struct {
	*step.Workspace
	source, build, across string
}

// layouts come in pairs that could be of one portable family. No drawn path is a relative
// spelling by chance, since the builder searches commands and sources for those. Nor is one the parent
// of a mount, which a portable step is taken to examine only on its way there, as realpath does.
var layouts = [][2]layout{
	{{sideBySide("/p/s", "/p/c"), "/p/s", "/p/c", "../s"}, {sideBySide("/c", "/b/a/a"), "/c", "/b/a/a", "../../../c"}},
	{
		{&step.Workspace{Mounts: []step.Place{{Name: "0", Path: "/p/b"}}, Dir: "/p/b/c", Portable: true}, "/p/b", "/p/b/c", ".."},
		{&step.Workspace{Mounts: []step.Place{{Name: "0", Path: "/tmp/m"}}, Dir: "/tmp/m/c", Portable: true}, "/tmp/m", "/tmp/m/c", ".."},
	},
	{{&step.Workspace{Dir: "/build"}, "/build/0", "/build/1", "../0"}, {&step.Workspace{Dir: "/build"}, "/build/0", "/build/1", "../0"}},
}

func (l layout) spell(accesses []tracer.Access) (spelt []tracer.Access) {
	r := strings.NewReplacer("SOURCE", l.source, "BUILD", l.build, "ACROSS", l.across)
	for _, access := range accesses {
		access.Path, access.Other = r.Replace(access.Path), r.Replace(access.Other)
		spelt = append(spelt, access)
	}
	return spelt
}

// run leaves out the targets of the step's own links, which spell the mounts.
func (l layout) run(tree *inode, accesses []tracer.Access) (answers []string) {
	m := newMachine(tree, l.Workspace)
	for i, access := range l.spell(accesses) {
		if strings.HasPrefix(accesses[i].Other, "SOURCE") && access.Kind == tracer.Symlink {
			access.Other = "//" + access.Other
		}
		answers = append(answers, strings.ReplaceAll(m.answer(access), "//"+l.source, "SOURCE"))
	}
	return answers
}

func TestEqualFingerprintsGiveEqualAnswers(t *testing.T) {
	const runs, treesPerRun = 3000, 12
	hits, movedHits := 0, 0
	for seed := range uint64(runs) {
		d, s, tree := dice{rand.New(rand.NewPCG(seed, 0))}, store{}, treeOf("0/", "1/")
		for range d.IntN(20) {
			d.edit(tree)
		}
		pair, accesses := layouts[d.IntN(len(layouts))], d.accesses(tree)
		here, there := pair[0], pair[1]
		resolver := resolverOf(s, tree, here.Workspace)
		shuffled := here.spell(accesses)
		d.Shuffle(len(shuffled), reflect.Swapper(shuffled))
		record := must(Decode(must(resolver.Resolve(&tracer.Report{Accesses: shuffled})).Encode()))
		fingerprint, want := must(Fingerprint(record, resolver.Root, s.get)), here.run(tree, accesses)
		// Each edit that goes unnoticed stays, so the other tree drifts as far as the record lets it.
		for other, i := tree, 0; i < treesPerRun; i++ {
			next := other.clone()
			if d.edit(next); must(Fingerprint(record, s.add(next).Ref, s.get)) != fingerprint {
				continue
			}
			other, hits = next, hits+1
			places := []layout{here}
			if !record.HoldsPath && record.Fits(there.Workspace) {
				places, movedHits = append(places, there), movedHits+1
			}
			for _, place := range places {
				if got := place.run(other, accesses); !slices.Equal(got, want) {
					t.Fatalf("seed %d at %s: %+v\nrecord: %s\n got %q\nwant %q", seed, place.source, accesses, describe(record), got, want)
				}
			}
		}
	}
	if hits < runs || movedHits < runs/4 {
		t.Errorf("only %d trees matched, and %d at other paths", hits, movedHits)
	}
}

func TestFingerprintAsksForMissingDirectories(t *testing.T) {
	all, held := store{}, store{}
	root := all.add(treeOf("a/b/x=1", "a/c/y=2", "unseen/z=3")).Ref
	record := &Record{Looks: []Look{{"a/b/x", Node}, {"a/c", Names}, {"unseen", Whole}}}
	for round := 0; ; round++ {
		got, err := Fingerprint(record, root, held.get)
		missing, isMissing := errors.AsType[*content.MissingError](err)
		if !isMissing {
			if got != must(Fingerprint(record, root, all.get)) || round != 3 || len(held) != 4 {
				t.Errorf("got %s, %v after %d rounds and %d directories", got, err, round, len(held))
			}
			return
		}
		for _, ref := range missing.Refs {
			held[ref] = all[ref]
		}
	}
}

func BenchmarkFingerprintOf300Looks(b *testing.B) {
	s, tree, record := store{}, newDirectory(), new(Record)
	for i := range 3000 {
		path := fmt.Sprintf("0/src/module%02d/header%02d.h", i/100, i%100)
		if tree.put(path, &inode{text: path}); i%10 == 0 {
			record.Looks = append(record.Looks, Look{path, Node})
		}
	}
	root := s.add(tree).Ref
	for b.Loop() {
		must(Fingerprint(record, root, s.get))
	}
}
