//go:build linux

package filetree

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
)

func TestFilesThatAreWhollyOrPartlyOutOfMemoryHashAlike(t *testing.T) {
	dir := t.TempDir()
	var entries []content.Entry
	for i := range 24 {
		name, data := fmt.Sprint(i), bytes.Repeat([]byte{byte(i)}, i*i*300)
		file, err := os.Create(dir + "/" + name)
		if err != nil {
			t.Fatal(err)
		}
		for page := range slices.Chunk(data, os.Getpagesize()) { // so that each can leave by itself
			_, failed := file.Write(page)
			err = errors.Join(err, failed)
		}
		kept := []int{0, os.Getpagesize(), len(data)}[i%3]
		err = errors.Join(err, file.Sync(), unix.Fadvise(int(file.Fd()), int64(kept), 0, unix.FADV_DONTNEED))
		if err := errors.Join(err, file.Close()); err != nil {
			t.Fatal(err)
		}
		entries = append(entries, content.Entry{Name: name, Node: content.File(content.RefOf(data), false)})
	}
	nodes, err := NewScanner(new(content.Bundle), Options{}).Resolve(t.Context(), []string{dir})
	if want := content.NewDirectory(entries).Node(); err != nil || nodes[0] != want {
		t.Errorf("got %v, %v; want %v", nodes, err, want)
	}
}
