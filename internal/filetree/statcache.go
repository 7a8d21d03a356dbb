//go:build linux && !portable

package filetree

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
)

// A stat cache's file is statMagic, the id of the boot in which it was written, records, and an XXH64 of all that.
const (
	statMagic   = "quarry stat cache 2\n"
	stampBytes  = 6 * 8 // mount, inode, size, mtime, ctime and device
	recordBytes = stampBytes + len(content.Digest{})

	// Most checkouts are built once, and remembering a small file costs a tenth of hashing it. So the
	// first scan of one remembers only large files, and small ones beyond the first smallCheckout.
	// Each later scan takes on smallPerScan more, so that none is much slower for it.
	largeFileBytes = 64 << 10
	smallCheckout  = 50_000
	smallPerScan   = 8192
	// maxStatCaches bounds the checkouts that one user's cache directory remembers.
	maxStatCaches = 64
)

type stamp [stampBytes]byte

// stampAt fills in stat, and returns the stamp of a regular file. Before Linux 6.8 no file has one, since mounts reuse their ids.
func stampAt(directory int, path string, flags int, stat *unix.Statx_t) (s stamp, has bool) {
	const needed = unix.STATX_TYPE | unix.STATX_MODE | unix.STATX_INO | unix.STATX_SIZE | unix.STATX_MTIME | unix.STATX_CTIME | unix.STATX_MNT_ID_UNIQUE
	if unix.Statx(directory, path, flags, needed, stat) != nil || stat.Mask&needed != needed || stat.Mode&unix.S_IFMT != unix.S_IFREG {
		return s, false
	}
	nanos := func(t unix.StatxTimestamp) uint64 { return uint64(t.Sec)*1e9 + uint64(t.Nsec) }
	for i, field := range [...]uint64{stat.Mnt_id, stat.Ino, stat.Size, nanos(stat.Mtime), nanos(stat.Ctime), unix.Mkdev(stat.Dev_major, stat.Dev_minor)} {
		binary.LittleEndian.PutUint64(s[8*i:], field)
	}
	return s, true
}

// A StatCache remembers the digests of one checkout's files, for as long as their inodes do not change.
//
// Invariant: a file is remembered only if any later write must change its ctime. So its file system is a
// local one that is known to see to that, its ctime lies in an earlier tick of the clock, and no process has
// it open for writing, since one that has it mapped can write with no trace.
// It is remembered only while that file system stays mounted: another disk in its place can have equal inodes and times.
type StatCache struct {
	file    string
	header  []byte
	seen    bool // an earlier scan has left the file
	mayKnow bool // that file is long enough for a record
	began   time.Time

	loading sync.WaitGroup // of these two, and the length of used
	records []byte
	table   index[int32] // of records, counted from 1

	hashed atomic.Int64
	mu     sync.Mutex
	fresh  [][]byte // records that the file lacked
	used   []atomic.Bool
}

// OpenStatCache begins to read what is known of the checkout that key names. A damaged file counts as an empty one.
// It returns nil, which remembers nothing, if one boot cannot be told from another.
func OpenStatCache(dir, key string) *StatCache {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return nil
	}
	c := &StatCache{file: filepath.Join(dir, content.Sum([]byte(key)).String()[len("sha256:"):]), began: time.Now()}
	c.header = append([]byte(statMagic), boot...)
	info, err := os.Stat(c.file)
	c.seen = err == nil
	if c.mayKnow = c.seen && info.Size() >= int64(len(c.header)+recordBytes); c.mayKnow {
		c.loading.Go(c.load)
	}
	return c
}

func (c *StatCache) load() {
	data, _ := os.ReadFile(c.file) // without it, nothing is known
	end := len(data) - 8
	if end < len(c.header) || !bytes.HasPrefix(data, c.header) || xxhash.Sum64(data[:end]) != binary.LittleEndian.Uint64(data[end:]) {
		return
	}
	c.records = data[len(c.header):end]
	count := len(c.records) / recordBytes
	c.table, c.used = newIndex[int32](count), make([]atomic.Bool, count)
	for i := range count {
		*c.slot(stamp(c.records[i*recordBytes:])) = int32(i + 1)
	}
}

func (c *StatCache) slot(s stamp) *int32 {
	return c.table.slot(xxhash.Sum64(s[:]), func(number int32) bool { return stamp(c.records[int(number-1)*recordBytes:]) == s })
}

// recall returns the file at path if it is as it was remembered.
func (c *StatCache) recall(directory int, path string, flags int) (node content.Node, _ mark, found bool) {
	if c == nil || !c.mayKnow {
		return node, 0, false
	}
	var stat unix.Statx_t
	s, has := stampAt(directory, path, flags, &stat)
	if !has {
		return node, 0, false
	}
	if c.loading.Wait(); len(c.records) == 0 {
		return node, 0, false
	}
	number := int(*c.slot(s))
	if number == 0 {
		return node, 0, false
	}
	c.used[number-1].Store(true)
	node = fileNode(content.Digest(c.records[(number-1)*recordBytes+stampBytes:]), int64(stat.Size), uint32(stat.Mode))
	return node, markOf(stat.Ctime.Sec, int64(stat.Ctime.Nsec), node.Size), true
}

// DatesEveryWrite reports whether a file system is known to change a file's ctime for any writer that opens it later.
func DatesEveryWrite(system *unix.Statfs_t) bool {
	return slices.Contains([]int64{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC}, system.Type)
}

// mayRemember is called before an open file is read. Until that is closed, whoever opens it for writing waits.
func (r *reader) mayRemember(fd int, stat *unix.Stat_t) bool {
	c := r.pool.stats
	if c == nil {
		return false
	}
	if stat.Size < largeFileBytes {
		if small := r.numberSmallFile(c); small <= smallCheckout && (!c.seen || small > smallPerScan) {
			return false
		}
	}
	tick := 20 * time.Millisecond // the kernel's clock for files moves at least 100 times a second
	if stat.Ctim.Nsec == 0 {
		tick += time.Second // it may keep whole seconds only
	}
	if !time.Unix(stat.Ctim.Unix()).Add(tick).Before(c.began) {
		return false
	}
	if r.device != stat.Dev {
		var system unix.Statfs_t
		r.device, r.deviceIsLocal = stat.Dev, unix.Fstatfs(fd, &system) == nil && DatesEveryWrite(&system)
	}
	if !r.deviceIsLocal {
		return false
	}
	_, err := unix.FcntlInt(uintptr(fd), unix.F_SETLEASE, unix.F_RDLCK) // refused while any process has it open for writing
	return err == nil
}

// numberSmallFile takes numbers in blocks, or all readers would pass one counter around for each file.
func (r *reader) numberSmallFile(c *StatCache) int64 {
	const block = 32
	if r.smallFile%block == 0 {
		r.smallFile = c.hashed.Add(block) - block
	}
	r.smallFile++
	return r.smallFile
}

// remember takes the digest of a file that is still open, and had stat before it was read.
func (r *reader) remember(fd int, before *unix.Stat_t, digest content.Digest) {
	var stat unix.Statx_t
	s, has := stampAt(fd, "", unix.AT_EMPTY_PATH, &stat)
	if !has || stat.Ctime.Sec != before.Ctim.Sec || int64(stat.Ctime.Nsec) != before.Ctim.Nsec {
		return
	}
	const blockRecords = 512
	if len(r.learnt) == cap(r.learnt) {
		r.handOver()
		r.learnt = make([]byte, 0, blockRecords*recordBytes)
	}
	r.learnt = append(append(r.learnt, s[:]...), digest[:]...)
}

// handOver gives the StatCache a block of records. One by one, readers would queue for its lock.
func (r *reader) handOver() {
	if c := r.pool.stats; len(r.learnt) > 0 {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.fresh, r.learnt = append(c.fresh, r.learnt), r.learnt[len(r.learnt):]
	}
}

// Save keeps what the scan used or learnt, unless the file has nearly all of that. No scan may be running.
func (c *StatCache) Save() error {
	// Writing a record takes about as long as hashing this many bytes.
	const bytesPerRecord = 256
	if c == nil {
		return nil
	}
	c.loading.Wait()
	worth := 0
	for _, block := range c.fresh {
		for record := range slices.Chunk(block, recordBytes) {
			worth += largeFileBytes/8 + int(binary.LittleEndian.Uint64(record[16:]))
		}
	}
	if c.seen && worth <= bytesPerRecord*len(c.used) {
		return nil
	}
	dir := filepath.Dir(c.file)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	if !c.seen {
		removeOldest(dir)
	}
	// Two commands that write at once leave a wrong checksum at worst.
	file, err := os.OpenFile(c.file, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(c.write(file), file.Close())
}

func (c *StatCache) write(file io.Writer) error {
	sum := xxhash.New()
	out := bufio.NewWriterSize(io.MultiWriter(file, sum), bufferBytes) // it keeps the first error for Flush
	_, _ = out.Write(c.header)
	for i := range c.used {
		if c.used[i].Load() {
			_, _ = out.Write(c.records[i*recordBytes:][:recordBytes])
		}
	}
	for _, block := range c.fresh {
		_, _ = out.Write(block)
	}
	if err := out.Flush(); err != nil {
		return err
	}
	_, err := file.Write(binary.LittleEndian.AppendUint64(nil, sum.Sum64()))
	return err
}

func removeOldest(dir string) {
	entries, _ := os.ReadDir(dir)
	if len(entries) < maxStatCaches {
		return
	}
	var files []fs.FileInfo
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			files = append(files, info)
		}
	}
	slices.SortFunc(files, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	for _, file := range files[min(maxStatCaches*3/4, len(files)):] {
		_ = os.Remove(filepath.Join(dir, file.Name())) // another command may be at it too
	}
}
