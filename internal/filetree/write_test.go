package filetree_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/content/contenttest"
	"github.com/quarrylabs/quarry/internal/filetree"
)

// A treeStore makes Nodes and holds their blobs.
type treeStore struct{ contenttest.Store }

func (s *treeStore) file(text string) content.Node { return content.File(s.Put([]byte(text)), false) }

func (s *treeStore) dir(nodes map[string]content.Node) content.Node {
	var entries []content.Entry
	for name, node := range nodes {
		entries = append(entries, content.Entry{Name: name, Node: node})
	}
	directory := content.NewDirectory(entries)
	s.Put(directory.Encode())
	return directory.Node()
}

// wantOnly checks that dir holds node, under the name "out", and nothing else.
func (s *treeStore) wantOnly(t *testing.T, dir string, node content.Node) {
	t.Helper()
	got, err := scan(t, new(content.Bundle), dir)
	if want := s.dir(map[string]content.Node{"out": node}); err != nil || got != want {
		listing, _ := os.ReadDir(dir)
		t.Errorf("%s holds %v, which scans to %v, %v; want %v", dir, listing, got, err, want)
	}
}

func (s *treeStore) mustWrite(t testing.TB, node content.Node, dir string) {
	t.Helper()
	if err := filetree.WriteAll(t.Context(), s, []content.Entry{{Name: "out", Node: node}}, dir); err != nil {
		t.Fatal(err)
	}
}

func TestWriteKeepsEveryKindOfContent(t *testing.T) {
	var s treeStore
	large := s.Put(bytes.Repeat([]byte("large"), 1<<20))
	shared := s.dir(map[string]content.Node{"a": s.file("a"), "tool": content.File(s.file("a").Ref, true)})
	tree := s.dir(map[string]content.Node{
		"empty file": s.file(""), "empty dir": s.dir(nil), "one": shared, "two": shared,
		"dangling": content.Link("../../nowhere"), "absolute": content.Link("/no/such/place"),
		"-\n\xff\\": s.file("odd"), strings.Repeat("n", 255): s.file("long"),
		"large": content.File(large, false), "large too": content.File(large, true), "large again": content.File(large, false),
	})
	dir := filepath.Join(t.TempDir(), "made", "on demand")
	s.mustWrite(t, tree, dir)
	s.wantOnly(t, dir, tree)
}

func TestWriteReplacesWholeAndFollowsNoLink(t *testing.T) {
	var s treeStore
	outside := t.TempDir()
	s.mustWrite(t, s.file("precious"), outside)
	nodes := []content.Node{
		s.file("text"),
		content.Link(outside),
		content.Link(filepath.Join(outside, "out")),
		s.dir(map[string]content.Node{"sub": content.Link(outside), "stale": s.file("stale")}),
		s.dir(map[string]content.Node{"sub": s.dir(map[string]content.Node{"out": s.file("new")}), "out": s.file("new")}),
		s.dir(nil),
	}
	dir := t.TempDir()
	for _, before := range nodes {
		for _, after := range nodes {
			s.mustWrite(t, before, dir)
			s.mustWrite(t, after, dir)
			s.wantOnly(t, dir, after)
		}
	}
	s.wantOnly(t, outside, s.file("precious"))
}

// A tornStore fails halfway through each stream.
type tornStore struct{ *treeStore }

func (tornStore) Copy(_ context.Context, _ content.Ref, w io.Writer) error {
	_, _ = io.WriteString(w, "half")
	return content.ErrUnavailable
}

func TestFailedWriteChangesNothing(t *testing.T) {
	var s treeStore
	dir, old := t.TempDir(), s.dir(map[string]content.Node{"kept": s.file("kept")})
	s.mustWrite(t, old, dir)
	absent := content.RefOf([]byte("absent"))
	for name, bad := range map[string]content.Node{
		"missing file":      content.File(absent, false),
		"missing directory": {Ref: absent, Kind: content.KindDirectory},
		"forged directory":  s.dir(map[string]content.Node{"../escape": s.file("x")}),
		"name too long":     s.dir(map[string]content.Node{strings.Repeat("n", 5000): s.file("x")}),
		"torn stream":       content.File(content.Ref{Size: 1 << 30}, false),
	} {
		entries := []content.Entry{{Name: "out", Node: s.file("new")}, {Name: "other", Node: bad}}
		if err := filetree.WriteAll(t.Context(), tornStore{&s}, entries, dir); err == nil {
			t.Errorf("%s: no error", name)
		}
		s.wantOnly(t, dir, old)
	}
}

func TestWriteRefusesNamesThatLeadElsewhere(t *testing.T) {
	var s treeStore
	dir := filepath.Join(t.TempDir(), "dir")
	for _, name := range []string{"", ".", "..", "../x", "a/b", "a\x00b"} {
		if err := filetree.WriteAll(t.Context(), &s, []content.Entry{{Name: name, Node: s.file("x")}}, dir); err == nil {
			t.Errorf("%q was written", name)
		}
	}
	if _, err := os.Stat(dir); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the directory was touched: %v", err)
	}
}

func TestWriteGoesDeeperThanAPathMayBeLong(t *testing.T) {
	var s treeStore
	name, tree := strings.Repeat("d", 200), s.file("bottom")
	for range 30 {
		tree = s.dir(map[string]content.Node{name: tree})
	}
	dir := t.TempDir()
	s.mustWrite(t, tree, dir)
	root, err := os.OpenRoot(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer root.Close()
	if data, err := root.ReadFile("out" + strings.Repeat("/"+name, 30)); string(data) != "bottom" {
		t.Errorf("got %q, %v", data, err)
	}
}

func BenchmarkWrite40000Files(b *testing.B) {
	var s treeStore
	dirs := map[string]content.Node{}
	for d := range 400 {
		files := map[string]content.Node{}
		for f := range 100 {
			files[fmt.Sprint(f)] = s.file(strings.Repeat(fmt.Sprintln(d, f), 100))
		}
		dirs[fmt.Sprint(d)] = s.dir(files)
	}
	tree := s.dir(dirs)
	for b.Loop() {
		s.mustWrite(b, tree, b.TempDir())
	}
}
