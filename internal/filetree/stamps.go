package filetree

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
)

// A file of stamps is stampsHeader and an open-addressed table of records. Each
// record has its own checksum, so damage is a miss and loading reads nothing.
const (
	stampsHeader = "quarry stamps 1\n"
	stampBytes   = 5 * 8
	summedBytes  = stampBytes + len(content.Digest{})
	recordBytes  = summedBytes + 8
	maxProbes    = 32
	maxRecords   = 1 << 20

	// A younger file can change again and keep its ctime, so it is not remembered.
	coarsestClock = 2 * time.Second
)

// A record is a file's device, inode, size, mtime and ctime, its digest, and their checksum.
type record [recordBytes]byte

// Stamps remembers the digests of files from one command to the next. Losing it costs only time.
type Stamps struct {
	path   string
	table  []byte
	cutoff time.Time

	mu    sync.Mutex
	seen  [][]record
	count int
	hits  int
}

// LoadStamps uses the file at path, if it is usable.
func LoadStamps(path string) *Stamps {
	s := &Stamps{path: path, cutoff: time.Now().Add(-coarsestClock)}
	file, err := os.Open(path)
	if err != nil {
		return s
	}
	defer func() { _ = file.Close() }()
	if info, err := file.Stat(); err == nil {
		data, _ := unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ, unix.MAP_SHARED|unix.MAP_POPULATE)
		if table, known := bytes.CutPrefix(data, []byte(stampsHeader)); known && len(table) >= recordBytes {
			s.table = table
		}
	}
	return s
}

func stamp(stat *unix.Stat_t) (r record) {
	for i, field := range [...]uint64{stat.Dev, stat.Ino, uint64(stat.Size), uint64(stat.Mtim.Nano()), uint64(stat.Ctim.Nano())} {
		binary.LittleEndian.PutUint64(r[8*i:], field)
	}
	return r
}

// place returns the record of table that has r's stamp or is free, or nil.
func (r *record) place(table []byte) *record {
	home := xxhash.Sum64(r[:stampBytes])
	for probe := range uint64(maxProbes) {
		at := (*record)(table[(home+probe)%uint64(len(table)/recordBytes)*uint64(recordBytes):])
		if bytes.Equal(at[:stampBytes], r[:stampBytes]) || *at == (record{}) {
			return at
		}
	}
	return nil
}

// recall returns a file that has not changed since an earlier command hashed it.
func (r *reader) recall(directory int, path string, flags int) (content.Node, bool) {
	var stat unix.Stat_t
	if s := r.crew.stamps; s == nil || s.table == nil || unix.Fstatat(directory, path, &stat, flags) != nil || stat.Mode&unix.S_IFMT != unix.S_IFREG {
		return content.Node{}, false
	}
	wanted := stamp(&stat)
	found := wanted.place(r.crew.stamps.table)
	if found == nil || binary.LittleEndian.Uint64(found[summedBytes:]) != xxhash.Sum64(found[:summedBytes]) {
		return content.Node{}, false
	}
	r.seen, r.hits = append(r.seen, *found), r.hits+1
	return content.File(content.Ref{Digest: content.Digest(found[stampBytes:]), Size: stat.Size}, stat.Mode&unix.S_IXUSR != 0), true
}

func (r *reader) remember(stat *unix.Stat_t, digest content.Digest) {
	if s := r.crew.stamps; s != nil && time.Unix(stat.Ctim.Unix()).Before(s.cutoff) {
		fresh := stamp(stat)
		copy(fresh[stampBytes:], digest[:])
		binary.LittleEndian.PutUint64(fresh[summedBytes:], xxhash.Sum64(fresh[:summedBytes]))
		r.seen = append(r.seen, fresh)
	}
}

// handIn passes on what the last job saw.
func (r *reader) handIn() {
	if s := r.crew.stamps; s != nil && len(r.seen) > 0 {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.seen, s.count, s.hits = append(s.seen, append([]record(nil), r.seen...)), s.count+len(r.seen), s.hits+r.hits
		r.seen, r.hits = r.seen[:0], 0
	}
}

// Save replaces the file, if more than one file in a hundred had to be read.
func (s *Stamps) Save() error {
	if 100*(s.count-s.hits) <= s.count || s.count > maxRecords {
		return nil
	}
	data := make([]byte, len(stampsHeader)+(s.count*3/2+1)*recordBytes)
	table := data[copy(data, stampsHeader):]
	for _, batch := range s.seen {
		for i := range batch {
			if at := batch[i].place(table); at != nil {
				*at = batch[i]
			}
		}
	}
	if err := os.MkdirAll(filepath.Dir(s.path), 0o700); err != nil {
		return err
	}
	file, err := renameio.TempFile(filepath.Dir(s.path), s.path)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return os.Rename(file.Name(), s.path) // unsynced: a torn record fails its checksum
}
