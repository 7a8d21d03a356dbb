//go:build !portable

package filetree_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/filetree"
)

func TestAFileThatIsOpenForWritingIsNotTakenAway(t *testing.T) {
	var s treeStore
	tree := func(text string) content.Node { return s.dir(map[string]content.Node{"f": s.file(text)}) }
	for path, version := range map[string]func(string) content.Node{"out": s.file, "out/f": tree} {
		for _, entries := range [][]content.Entry{{{Name: "out", Node: version("new")}}, nil} {
			dir := t.TempDir()
			s.mustWrite(t, version("old"), dir)
			replace := func(over string) error {
				return filetree.WriteGuarded(t.Context(), &s, entries, dir, func() ([]filetree.Move, error) {
					return []filetree.Move{{Name: "out", Over: []content.Node{version(over), version("new")}}}, nil
				})
			}
			editor, err := os.OpenFile(filepath.Join(dir, path), os.O_WRONLY|os.O_APPEND, 0)
			if err != nil {
				t.Fatal(err)
			}
			if err := replace("old"); !errors.Is(err, fs.ErrExist) {
				t.Errorf("%s: got %v", path, err)
			}
			_, err = editor.WriteString(", edited")
			if err = errors.Join(err, editor.Close()); err != nil {
				t.Fatal(err)
			}
			s.wantOnly(t, dir, version("old, edited"))

			reader, err := os.Open(filepath.Join(dir, path))
			if err == nil {
				err = errors.Join(replace("old, edited"), reader.Close())
			}
			if err != nil {
				t.Errorf("%s, which is open only for reading: %v", path, err)
			}
		}
	}
}

// A program that wants a command's events often makes an empty file for them, and holds that open.
func TestWriteFileReplacesAFileThatItsCallerHoldsOpen(t *testing.T) {
	var s treeStore
	dir := t.TempDir()
	held, err := os.Create(filepath.Join(dir, "out"))
	if err != nil {
		t.Fatal(err)
	}
	defer held.Close()
	err = filetree.WriteFile(dir, "out", []byte("new"), 0o666, func() ([]filetree.Move, error) {
		return []filetree.Move{{Name: "out", Over: []content.Node{s.file(""), s.file("new")}}}, nil
	})
	if err != nil {
		t.Fatal(err)
	}
	s.wantOnly(t, dir, s.file("new"))
}
