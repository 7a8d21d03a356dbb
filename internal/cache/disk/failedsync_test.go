package disk

import (
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
)

// A pageCacheFS treats packs as Linux does: a sync writes only dirty bytes, and leaves them clean even if it fails.
type pageCacheFS struct {
	vfs.FS  // what reads see
	failing bool
	dirty   map[string]map[int64]byte
	platter map[string]map[int64]byte
}

type cachedFile struct {
	vfs.File
	fs   *pageCacheFS
	name string
}

func (fs *pageCacheFS) wrap(name string, file vfs.File, err error) (vfs.File, error) {
	if err != nil || !strings.Contains(name, "/packs/") {
		return file, err
	}
	if fs.dirty[name] == nil {
		fs.dirty[name], fs.platter[name] = map[int64]byte{}, map[int64]byte{}
	}
	return cachedFile{file, fs, name}, nil
}

func (fs *pageCacheFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	return fs.wrap(name, file, err)
}

func (fs *pageCacheFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	return fs.wrap(name, file, err)
}

func (fs *pageCacheFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, category, options...)
	return fs.wrap(name, file, err)
}

func (f cachedFile) WriteAt(data []byte, offset int64) (int, error) {
	for i, b := range data {
		f.fs.dirty[f.name][offset+int64(i)] = b
	}
	return f.File.WriteAt(data, offset)
}

func (f cachedFile) SyncData() error {
	defer clear(f.fs.dirty[f.name])
	if f.fs.failing {
		return syscall.EIO
	}
	for offset, b := range f.fs.dirty[f.name] {
		f.fs.platter[f.name][offset] = b
	}
	return nil
}

// dropCaches makes reads see what is on the disk.
func (fs *pageCacheFS) dropCaches(t *testing.T) {
	for name, platter := range fs.platter {
		info, err := fs.Stat(name)
		if err != nil {
			continue // the store has removed it
		}
		data := make([]byte, info.Size())
		for offset, b := range platter {
			data[offset] = b
		}
		file, err := fs.FS.Create(name, vfs.WriteCategoryUnspecified)
		check(t, err)
		_, err = file.Write(data)
		check(t, err)
		check(t, file.Close())
	}
}

func TestARestartAfterAFailedSyncVouchesOnlyForWhatIsOnTheDisk(t *testing.T) {
	for _, stillFailing := range []bool{false, true} {
		fs := &pageCacheFS{FS: vfs.NewMem(), dirty: map[string]map[int64]byte{}, platter: map[string]map[int64]byte{}}
		start := func() *Store {
			store, err := Open(fs, "/data")
			check(t, err)
			return store
		}
		put := func(store *Store, text string) error {
			return store.Put([]storage.Blob{{Digest: content.Sum([]byte(text)), Data: []byte(text), Stamp: 3}}, storage.Foreground)
		}
		store := start()
		check(t, put(store, "confirmed"))
		if fs.failing = true; put(store, "refused") == nil {
			t.Fatal("a failed sync was confirmed")
		}
		check(t, store.Close())

		fs.failing = stillFailing
		store = start()
		if err := put(store, "refused"); (err != nil) != stillFailing {
			t.Fatalf("the writer's next attempt gave %v", err)
		}
		vouched := store.List(0, 10)
		claimed := store.Sizes(vouched.Stamps, false)
		check(t, store.Close())

		fs.failing = false
		fs.dropCaches(t)
		store = start()
		for i, size := range store.Sizes(vouched.Stamps, false) {
			if good, _ := store.NewReader().Verify(vouched.Refs[i].Digest); claimed[i] >= 0 && (!good || size < 0) {
				t.Errorf("the store vouched for a blob of %d bytes that was not on the disk", vouched.Refs[i].Size)
			}
		}
		if !store.Has(content.RefOf([]byte("confirmed"))) {
			t.Error("the confirmed blob is lost")
		}
		check(t, store.Close())
	}
}
