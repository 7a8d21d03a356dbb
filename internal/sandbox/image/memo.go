package image

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
)

// memoHeader begins a memo's file. Records of a stamp and a digest follow, and then the SHA-256 of all before it.
const memoHeader = "quarry file hashes 1\n"

// coarsestClock bounds the step of a file system's clock. A file that is younger
// can change again and keep its ctime, so it is not remembered.
const coarsestClock = 2 * time.Second

// A stamp is a file's device, inode, size, mtime and ctime. No write keeps a ctime.
type stamp [5 * 8]byte

type record [len(stamp{}) + len(content.Digest{})]byte

func stampOf(stat *unix.Stat_t) (s stamp) {
	for i, field := range [...]uint64{stat.Dev, stat.Ino, uint64(stat.Size), uint64(stat.Mtim.Nano()), uint64(stat.Ctim.Nano())} {
		binary.LittleEndian.PutUint64(s[8*i:], field)
	}
	return s
}

// A memo remembers the digests of files from one scan to the next. Losing it costs only time.
type memo struct {
	path   string // "" if the user has no cache directory
	known  map[stamp]content.Digest
	cutoff time.Time

	mutex sync.Mutex
	next  []byte // the records of the files seen by this scan
	grown bool
}

func loadMemo(options Options) *memo {
	m := &memo{cutoff: time.Now().Add(-coarsestClock)}
	dir := options.CacheDir
	if dir == "" {
		cache, err := os.UserCacheDir()
		if err != nil {
			return m
		}
		dir = filepath.Join(cache, "quarry")
	}
	// Machines may share a home directory, and their inodes mean different files.
	host, _ := os.Hostname()
	key := content.Sum([]byte(host + "\x00" + strings.Join(options.Paths, "\x00")))
	m.path = filepath.Join(dir, fmt.Sprintf("image-%x", key[:8]))

	data, err := os.ReadFile(m.path)
	if err != nil {
		return m
	}
	if m.known, err = decodeMemo(data); err != nil {
		slog.Warn("hashing the system image again", "file", m.path, "reason", err)
	}
	m.next = make([]byte, 0, len(data))
	return m
}

func decodeMemo(data []byte) (map[stamp]content.Digest, error) {
	if !bytes.HasPrefix(data, []byte(memoHeader)) {
		return nil, errors.New("its version is unknown")
	}
	end := len(data) - len(content.Digest{})
	if end < len(memoHeader) || (end-len(memoHeader))%len(record{}) != 0 || content.Sum(data[:end]) != content.Digest(data[end:]) {
		return nil, errors.New("it is damaged")
	}
	known := make(map[stamp]content.Digest, end/len(record{}))
	for records := data[len(memoHeader):end]; len(records) > 0; records = records[len(record{}):] {
		known[stamp(records)] = content.Digest(records[len(stamp{}):])
	}
	return known, nil
}

func encodeMemo(records []byte) []byte {
	data := append([]byte(memoHeader), records...)
	sum := content.Sum(data)
	return append(data, sum[:]...)
}

func (m *memo) lookUp(stat *unix.Stat_t) (content.Digest, bool) {
	digest, known := m.known[stampOf(stat)]
	if known {
		m.keep(stat, digest, false)
	}
	return digest, known
}

func (m *memo) add(stat *unix.Stat_t, digest content.Digest) {
	if time.Unix(stat.Ctim.Unix()).Before(m.cutoff) {
		m.keep(stat, digest, true)
	}
}

func (m *memo) keep(stat *unix.Stat_t, digest content.Digest, fresh bool) {
	s := stampOf(stat)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.next = append(append(m.next, s[:]...), digest[:]...)
	m.grown = m.grown || fresh
}

// save replaces the file. It syncs nothing: the checksum catches a torn one.
func (m *memo) save() {
	if m.path == "" || !m.grown {
		return
	}
	if err := replaceFile(m.path, encodeMemo(m.next)); err != nil {
		slog.Warn("cannot remember the system image's hashes, so each scan reads every file", "error", err)
	}
}

func replaceFile(path string, data []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), "partial")
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return nil
}
