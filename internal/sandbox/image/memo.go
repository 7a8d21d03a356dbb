package image

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/localcache/blobs"
)

// A memo's file has memoFormat, the id of a boot, records of a stamp, a digest and its sums, and the SHA-256 of all
// those.
const memoFormat = "quarry file hashes 4\n"

// coarsestClock bounds the step of a file system's clock. A file that is younger
// can change again and keep its ctime, so it is not remembered.
const coarsestClock = 2 * time.Second

// A stamp is a file's size, ctime, mtime, mount, device and inode, and its sourceOf.
// No write keeps a ctime, but another volume may have all the same.
type stamp [7 * 8]byte

func (s stamp) field(i int) int64 { return int64(binary.LittleEndian.Uint64(s[8*i:])) }

const recordBytes = len(stamp{}) + len(content.Digest{}) // before the sums

func nanoseconds(t unix.StatxTimestamp) int64 { return t.Sec*int64(time.Second) + int64(t.Nsec) }

func deviceOf(stat *unix.Statx_t) uint64 { return unix.Mkdev(stat.Dev_major, stat.Dev_minor) }

// thisProcess stands in for the id of a mount before Linux 6.8.
var thisProcess = rand.Uint64()

// A memo remembers the hashes of files from one scan to the next. Losing it costs only time, and a wrong one is found
// by the first read.
type memo struct {
	path   string // "" if there is no place for it
	header []byte
	known  map[stamp][]byte
	cutoff time.Time
	device uint64 // of its file
	mounts uint64 // stands for those that have no ids

	mutex sync.Mutex
	next  []byte // the file, with the records of this scan
	grown bool
}

func (o Options) memoPath() string {
	dir := o.CacheDir
	if dir == "" {
		cache, err := os.UserCacheDir()
		if err != nil {
			return ""
		}
		dir = filepath.Join(cache, "quarry")
	}
	if os.MkdirAll(dir, 0o700) != nil || unix.Access(dir, unix.W_OK) != nil { // a wrong one could not be removed
		return ""
	}
	host, _ := os.Hostname() // machines may share a home directory, and their inodes mean different files
	key := content.Sum(fmt.Appendf(nil, "%q %q %d %q", memoFormat, host, os.Geteuid(), o.Paths))
	return filepath.Join(dir, fmt.Sprintf("image-%x", key[:8]))
}

func loadMemo(options Options) *memo {
	m := &memo{path: options.memoPath(), cutoff: time.Now().Add(-coarsestClock)}
	// The ids of mounts start again with the machine, whose disks may have been changed meanwhile.
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if m.path == "" || err != nil {
		m.path = ""
		slog.Warn("no cache directory can be written, so each look at the system reads every file",
			"set", "XDG_CACHE_HOME")
		return m
	}
	if stat, err := examine(unix.AT_FDCWD, filepath.Dir(m.path)+"/."); err == nil {
		m.device = deviceOf(&stat)
	}
	mounts, _ := viewMounts(options.mountScope())
	m.header, m.mounts = append([]byte(memoFormat), boot...), thisProcess+uint64(mounts.changes)
	data, _ := os.ReadFile(m.path)
	m.next = append(make([]byte, 0, len(data)), m.header...)
	end := len(data) - len(content.Digest{})
	if end < len(m.header) || !bytes.HasPrefix(data, m.header) ||
		content.Sum(data[:end]) != content.Digest(data[end:]) {
		return m
	}
	m.known = make(map[stamp][]byte, end/recordBytes)
	for records := data[len(m.header):end]; len(records) > 0; {
		length := recordBytes + 8*blobs.Chunks(stamp(records).field(0))
		m.known[stamp(records)], records = records[:length], records[length:]
	}
	return m
}

func (m *memo) stampOf(stat *unix.Statx_t, source uint64) (s stamp) {
	// Whatever replaces the memo's own volume replaces the memo too. So its files need no mount, which differs in each
	// container.
	mount := uniqueMount(stat)
	if deviceOf(stat) == m.device {
		mount = 0
	} else if mount == 0 {
		mount = m.mounts
	}
	ctime, mtime := uint64(nanoseconds(stat.Ctime)), uint64(nanoseconds(stat.Mtime))
	for i, field := range [...]uint64{stat.Size, ctime, mtime, mount, deviceOf(stat), stat.Ino, source} {
		binary.LittleEndian.PutUint64(s[8*i:], field)
	}
	return s
}

func (m *memo) lookUp(s stamp) (ref content.Ref, sums blobs.Sums, known bool) {
	record, known := m.known[s]
	if !known {
		return ref, nil, false
	}
	for at := recordBytes; at < len(record); at += 8 {
		sums = append(sums, binary.LittleEndian.Uint64(record[at:]))
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.next = append(m.next, record...)
	return content.Ref{Digest: content.Digest(record[len(s):]), Size: s.field(0)}, sums, true
}

func (m *memo) add(s stamp, ref content.Ref, sums blobs.Sums) {
	if m.path == "" || ref.Size != s.field(0) || s.field(1) >= m.cutoff.UnixNano() {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.next, m.grown = append(append(m.next, s[:]...), ref.Digest[:]...), true
	for _, sum := range sums {
		m.next = binary.LittleEndian.AppendUint64(m.next, sum)
	}
}

func (m *memo) save() {
	if !m.grown {
		return
	}
	sum := content.Sum(m.next)
	if err := renameio.WriteFile(m.path, append(m.next, sum[:]...), 0o600); err != nil {
		slog.Warn("cannot remember the system image's hashes, so each look at it reads every file", "error", err)
	}
}
