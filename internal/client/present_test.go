package client

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/content/contenttest"
	"github.com/quarrylabs/quarry/internal/filetree"
)

func TestOnlyFilesThatDifferAreFetchedAgain(t *testing.T) {
	dir, store := t.TempDir(), new(contenttest.Store)
	if err := os.Mkdir(filepath.Join(dir, "out"), 0o700); err != nil {
		t.Fatal(err)
	}
	files := map[string][]byte{}
	var entries []content.Entry
	for i, size := range []int{10, 10, 5 << 20, 5 << 20} {
		name := string(rune('a' + i))
		files[name] = bytes.Repeat([]byte(name), size)
		entries = append(entries, content.Entry{Name: name, Node: content.File(content.RefOf(files[name]), false)})
		there := bytes.Clone(files[name])
		if i%2 == 1 { // the store has only these
			there[size/2] ^= 1
			store.Put(files[name])
		}
		if err := os.WriteFile(filepath.Join(dir, "out", name), there, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	directory := content.NewDirectory(entries)
	reader, _ := directory.Blob().Open()
	listing, _ := io.ReadAll(reader)
	store.Put(listing)
	outputs := []content.Entry{{Name: "out", Node: directory.Node()}}
	if err := filetree.WriteAll(t.Context(), withPresentFiles(store, outputs, dir), outputs, dir); err != nil {
		t.Fatal(err)
	}
	for name, want := range files {
		if got, _ := os.ReadFile(filepath.Join(dir, "out", name)); !bytes.Equal(got, want) {
			t.Errorf("%s has other bytes", name)
		}
	}
}
