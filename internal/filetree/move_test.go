package filetree_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/filetree"
)

func TestAnEditAfterTheGuardHasLookedIsPutBack(t *testing.T) {
	var s treeStore
	tree := func(text string) content.Node { return s.dir(map[string]content.Node{"f": s.file(text)}) }
	for name, version := range map[string]func(string) content.Node{"file": s.file, "tree": tree, "link": content.Link} {
		for _, entries := range [][]content.Entry{{{Name: "out", Node: version("new")}}, nil} {
			dir := t.TempDir()
			s.mustWrite(t, version("old"), dir)
			err := filetree.WriteGuarded(t.Context(), &s, entries, dir, func() ([]filetree.Move, error) {
				s.mustWrite(t, version("edited"), dir) // whose sweep must spare this writer
				return []filetree.Move{{Name: "out", Over: []content.Node{version("old"), version("new")}}}, nil
			})
			if !errors.Is(err, fs.ErrExist) {
				t.Errorf("%s: got %v", name, err)
			}
			s.wantOnly(t, dir, version("edited"))
		}
	}
}

func TestAFileThatAppearsMeanwhileIsNotReplaced(t *testing.T) {
	var s treeStore
	dir := t.TempDir()
	err := filetree.WriteFile(dir, "out", []byte("new"), 0o666, func() ([]filetree.Move, error) {
		s.mustWrite(t, s.file("mine"), dir)
		return []filetree.Move{{Name: "out"}}, nil
	})
	if !errors.Is(err, fs.ErrExist) {
		t.Errorf("got %v", err)
	}
	s.wantOnly(t, dir, s.file("mine"))
}

func TestASweepKeepsAnEditThatAKilledWriterHadTakenAway(t *testing.T) {
	var s treeStore
	dir := t.TempDir()
	s.mustWrite(t, s.file("mine"), dir+"/.quarry-"+strings.Repeat("A", 26)+"/doubted")
	s.mustWrite(t, s.file("new"), dir)
	left, _ := filepath.Glob(dir + "/*quarry*")
	if len(left) != 1 {
		t.Fatalf("got %v", left)
	}
	if text, err := os.ReadFile(left[0]); string(text) != "mine" {
		t.Errorf("got %q, %v", text, err)
	}
}
