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

// memoHeader follows the id of a boot in a memo's file. Records of a stamp and a digest follow, and then the SHA-256 of the header and the records.
const memoHeader = "quarry file hashes 3\n"

// coarsestClock bounds the step of a file system's clock. A file that is younger
// can change again and keep its ctime, so it is not remembered.
const coarsestClock = 2 * time.Second

// A stamp is a file's mount, device, inode, size, mtime and ctime. No write keeps a ctime, but another volume may have all the same.
type stamp [6 * 8]byte

type record [len(stamp{}) + len(content.Digest{})]byte

func nanoseconds(t unix.StatxTimestamp) int64 { return t.Sec*int64(time.Second) + int64(t.Nsec) }

func deviceOf(stat *unix.Statx_t) uint64 { return unix.Mkdev(stat.Dev_major, stat.Dev_minor) }

// stampOf fails if a later volume could not be told from this one.
func (m *memo) stampOf(stat *unix.Statx_t) (s stamp, ok bool) {
	// Whatever replaces the memo's own volume replaces the memo too. So its files need no mount, which differs in each container.
	mount, isOwn := uint64(0), deviceOf(stat) == m.device
	if !isOwn {
		mount = uniqueMount(stat)
	}
	for i, field := range [...]uint64{mount, deviceOf(stat), stat.Ino, stat.Size, uint64(nanoseconds(stat.Mtime)), uint64(nanoseconds(stat.Ctime))} {
		binary.LittleEndian.PutUint64(s[8*i:], field)
	}
	return s, isOwn || mount != 0
}

// A memo remembers the digests of files from one scan to the next. Losing it costs only time.
type memo struct {
	path   string // "" if the user has no cache directory
	known  map[stamp]content.Digest
	cutoff time.Time
	device uint64 // of its file
	boot   []byte // the ids of mounts start again with the machine, whose disks may have been changed meanwhile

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
	// Machines may share a home directory, and their inodes mean different files. A digest may depend on the user's rights.
	host, _ := os.Hostname()
	key := content.Sum(fmt.Append(nil, memoHeader, host, "\x00", ownUser, ownGroups, strings.Join(options.Paths, "\x00")))
	m.path = filepath.Join(dir, fmt.Sprintf("image-%x", key[:8]))

	_ = os.MkdirAll(dir, 0o700) // save reports that
	if stat, err := examine(unix.AT_FDCWD, dir+"/."); err == nil {
		m.device = deviceOf(&stat)
	}
	var err error
	if m.boot, err = os.ReadFile("/proc/sys/kernel/random/boot_id"); err != nil {
		m.path = ""
		return m
	}
	data, _ := os.ReadFile(m.path)
	data, sameBoot := bytes.CutPrefix(data, m.boot)
	if !sameBoot {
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

func (m *memo) lookUp(stat *unix.Statx_t) (content.Digest, bool) {
	s, ok := m.stampOf(stat)
	digest, known := m.known[s]
	if known = known && ok; known {
		m.keep(s, digest, false)
	}
	return digest, known
}

func (m *memo) add(stat *unix.Statx_t, digest content.Digest) {
	if s, ok := m.stampOf(stat); ok && time.Unix(0, nanoseconds(stat.Ctime)).Before(m.cutoff) {
		m.keep(s, digest, true)
	}
}

func (m *memo) keep(s stamp, digest content.Digest, fresh bool) {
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
	if err := replaceFile(m.path, append(m.boot, encodeMemo(m.next)...)); err != nil {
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
