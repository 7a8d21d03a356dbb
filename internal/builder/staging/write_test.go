package staging

import (
	"errors"
	"os"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/content/contenttest"
	"github.com/quarrylabs/quarry/internal/localcache/blobs"
	"github.com/quarrylabs/quarry/internal/localcache/priority"
	"github.com/quarrylabs/quarry/internal/localcache/trees"
)

func TestACopyInADirectoryThatWasLeftReadOnlyIsMadeAgain(t *testing.T) {
	store, tree := &contenttest.Store{}, treeOf(t, "a")
	store.Put([]byte("a"))
	cache, err := blobs.New(t.TempDir(), store, 1<<20)
	if err != nil {
		t.Fatal(err)
	}
	defer cache.Close()
	stager := &Stager{Config: Config{Blobs: cache, Turns: priority.NewQueue(1)}, models: newModels()}
	w := writer{Stager: stager, uid: -1, gid: -1}
	old, want := copied{t.TempDir(), tree, nil}, copied{t.TempDir(), tree, nil}
	defer discard(old.dir)
	err = errors.Join(w.copy(t.Context(), old, copied{tree: trees.Empty}, nil), os.Chmod(old.dir, 0o555))
	if err != nil {
		t.Fatal(err)
	}
	done := make(chan error)
	go func() {
		runtime.LockOSThread() // so the thread ends too
		err := unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &new([2]unix.CapUserData)[0])
		done <- errors.Join(err, w.copy(t.Context(), want, old, nil))
	}()
	err = <-done
	if data, _ := os.ReadFile(want.dir + "/a"); err != nil || string(data) != "a" {
		t.Errorf("got %q, %v", data, err)
	}
}

func TestHelpersMakeTheSameCopyAndTrustNoOldOne(t *testing.T) {
	store, names := &contenttest.Store{}, strings.Split("abcdefghijklmnopqrst", "")
	var files, draft trees.Draft
	for _, name := range names {
		store.Put([]byte(name))
		files.Add(name, content.File(content.RefOf([]byte(name)), false), nil)
	}
	dir, _ := files.Tree()
	for _, name := range names {
		draft.Add(name, content.Node{}, dir)
	}
	tree, _ := draft.Tree()
	cache, err := blobs.New(t.TempDir(), store, 1<<20)
	if err != nil {
		t.Fatal(err)
	}
	defer cache.Close()
	stager := &Stager{Config: Config{Blobs: cache, Turns: priority.NewQueue(len(names) + 1)}, models: newModels()}
	w := writer{Stager: stager, uid: -1, gid: -1}
	old, want := copied{t.TempDir(), tree, allInDoubt}, copied{t.TempDir(), tree, nil}
	err = w.copy(t.Context(), old, copied{tree: trees.Empty}, nil)
	err = errors.Join(err, os.WriteFile(old.dir+"/c/k", []byte("x"), 0o644), unix.UtimesNano(old.dir+"/c/k", fixedTimes))
	if err := errors.Join(err, w.copy(t.Context(), want, old, nil)); err != nil {
		t.Fatal(err)
	}
	for _, dir := range names {
		for _, name := range names {
			if data, err := os.ReadFile(want.dir + "/" + dir + "/" + name); string(data) != name {
				t.Errorf("%s/%s holds %q, %v", dir, name, data, err)
			}
		}
	}
}
