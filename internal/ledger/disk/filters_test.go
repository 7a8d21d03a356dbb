package disk

import (
	"crypto/rand"
	"encoding/binary"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

type meteredFS struct {
	vfs.FS
	read *atomic.Int64
}

func (fs meteredFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	return meteredFile{file, fs.read}, err
}

type meteredFile struct {
	vfs.File
	read *atomic.Int64
}

func (f meteredFile) ReadAt(data []byte, at int64) (int, error) {
	f.read.Add(int64(len(data)))
	return f.File.ReadAt(data, at)
}

func TestAMissReadsNoFilterThatTheCacheCannotKeep(t *testing.T) {
	const keys, lookups = 100_000, 100
	fs := meteredFS{vfs.NewMem(), new(atomic.Int64)}
	d, value := open(t, fs), make([]byte, 96)
	key := func(i int) []byte { return binary.BigEndian.AppendUint64([]byte{PrefixTrace}, uint64(i)) }
	must(t, d.Ingest(1, func(_ int, set func(key, value []byte) error) (err error) {
		for i := 0; i < keys && err == nil; i++ {
			_, _ = rand.Read(value)
			err = set(key(2*i), value)
		}
		return err
	}))
	must(t, write(d, "in a higher level"))
	must(t, d.db.Flush())
	for _, test := range []struct {
		cache, most int64
		use         filterUse
	}{{DefaultCacheBytes, 5 << 10, allFilters}, {100 << 10, 20 << 10, upperFilters}, {2, 20 << 10, noFilters}} {
		d.SetCacheBytes(test.cache)
		must(t, d.closePebble())
		must(t, d.Open())
		fs.read.Store(0)
		for i := range lookups {
			if got, err := d.Get(key(i * 1999)); err != nil || (got != nil) != (i%2 == 0) {
				t.Fatalf("with a cache of %d, key %d gives %x: %v", test.cache, i, got, err)
			}
		}
		if each := fs.read.Load() / lookups; each > test.most || filterUse(d.filters.Load()) != test.use {
			t.Errorf("with a cache of %d, a look-up reads %d bytes in mode %d", test.cache, each, d.filters.Load())
		}
	}
}
