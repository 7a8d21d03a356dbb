package filetree

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
)

const bufferBytes = 128 << 10

// A reader is one member of a pool. A small file costs it four system calls:
// open, fstat, read and close.
type reader struct {
	pool   *pool
	buffer []byte
	listed []content.Entry
	// noAccessTime spares the disk a write for each file of a fresh checkout. It is
	// 0 once the reader has met another user's file, for which it is not allowed.
	noAccessTime int
	// While it is hasty, it waits for the bytes of no small file, unless a file system has refused that.
	hasty, cannotHasten bool

	device        uint64 // of the last file that might be remembered
	deviceIsLocal bool
	smallFile     int64  // the number that a StatCache gave the last
	learnt        []byte // its records that it has not yet been handed
}

func newReader(c *pool) *reader {
	return &reader{pool: c, buffer: make([]byte, bufferBytes), noAccessTime: noAccessTime}
}

func (r *reader) open(directory int, path string, flags int) (int, error) {
	fd, err := openAt(directory, path, flags|r.noAccessTime)
	if err != nil && r.noAccessTime != 0 && errors.Is(err, unix.EPERM) {
		r.noAccessTime = 0
		return openAt(directory, path, flags)
	}
	return fd, err
}

// errOnItsWay says that a file is not in memory, and that the disk has been asked for it.
var errOnItsWay = errors.New("on its way")

// readMembers fills in the files and links among entries, which hold a name and a kind, and the files' marks.
// It waits for the disk only once it has asked for all that are not in memory.
func (r *reader) readMembers(directory int, parent location, entries []content.Entry, marks []mark) error {
	defer func() { r.hasty = false }()
	for _, r.hasty = range [...]bool{true, false} {
		for i := range entries {
			entry := &entries[i]
			if entry.Kind == content.KindDirectory || entry.Node != (content.Node{Kind: entry.Kind}) {
				continue
			}
			node, marked, err := r.readMember(directory, entry)
			if err == nil && node.Kind != entry.Kind {
				err = errChanged
			}
			if err == nil {
				entry.Node, marks[i] = node, marked
			} else if !r.hasty { // so the first bad entry is the one reported, whatever is in memory
				return explain(parent.child(entry.Name), err)
			}
		}
	}
	return nil
}

func (r *reader) readMember(directory int, entry *content.Entry) (content.Node, mark, error) {
	if entry.Kind == content.KindLink {
		n, err := uninterrupted(func() (int, error) { return unix.Readlinkat(directory, entry.Name, r.buffer) })
		if err != nil {
			return content.Node{}, 0, err
		}
		return content.Link(string(r.buffer[:n])), 0, nil
	}
	if node, marked, found := r.pool.stats.recall(directory, entry.Name, unix.AT_SYMLINK_NOFOLLOW); found {
		return node, marked, nil
	}
	fd, err := r.open(directory, entry.Name, unix.O_NOFOLLOW)
	if err != nil {
		return content.Node{}, 0, err
	}
	return r.consume(fd)
}

// consume hashes an open file and closes it. Of a directory it gives only the kind.
func (r *reader) consume(fd int) (content.Node, mark, error) {
	defer closeRead(fd)
	var stat unix.Stat_t
	if err := unix.Fstat(fd, &stat); err != nil {
		return content.Node{}, 0, err
	}
	if kind, err := kindOf(&stat); kind != content.KindFile {
		return content.Node{Kind: kind}, 0, err
	}
	if stat.Size > content.MaxBlobBytes {
		return content.Node{}, 0, fmt.Errorf("%w: a file may hold %d GiB", ErrTooLarge, content.MaxBlobBytes>>30)
	}
	remember := r.mayRemember(fd, &stat)
	digest, err := r.hash(fd, &stat)
	if err != nil {
		return content.Node{}, 0, err
	}
	if remember {
		r.remember(fd, &stat, digest)
	}
	return fileNode(digest, stat.Size, stat.Mode), markOfStat(&stat), nil
}

func fileNode[Mode uint16 | uint32](digest content.Digest, size int64, mode Mode) content.Node {
	return content.File(content.Ref{Digest: digest, Size: size}, mode&unix.S_IXUSR != 0)
}

func (r *reader) hash(fd int, before *unix.Stat_t) (content.Digest, error) {
	if r.hasty && !r.cannotHasten && before.Size > 0 && before.Size < bufferBytes {
		switch err := readFromMemory(fd, r.buffer, before.Size); {
		case err == nil:
			return content.Sum(r.buffer[:before.Size]), nil
		case errors.Is(err, errOnItsWay):
			return content.Digest{}, err
		}
		r.cannotHasten = true
	}
	read := func() (int, error) { return unix.Read(fd, r.buffer) }
	n, err := uninterrupted(read)
	if err == nil && int64(n) == before.Size && n < bufferBytes {
		return content.Sum(r.buffer[:n]), nil // a short read has met the end
	}
	hash, total := sha256.New(), int64(0)
	for ; err == nil && n > 0 && total <= before.Size; n, err = uninterrupted(read) {
		if err := r.pool.ctx.Err(); err != nil {
			return content.Digest{}, err
		}
		hash.Write(r.buffer[:n])
		total += int64(n)
	}
	if err != nil {
		return content.Digest{}, err
	}
	return content.Digest(hash.Sum(nil)), checkUnchanged(fd, before, total)
}

// checkUnchanged is called after reading a file to its end, which took total bytes.
func checkUnchanged(fd int, before *unix.Stat_t, total int64) error {
	var after unix.Stat_t
	if err := unix.Fstat(fd, &after); err != nil {
		return err
	}
	if total != before.Size || after.Size != before.Size || after.Mtim != before.Mtim {
		return errChanged
	}
	return nil
}

func kindOf(stat *unix.Stat_t) (content.Kind, error) {
	switch stat.Mode & unix.S_IFMT {
	case unix.S_IFREG:
		return content.KindFile, nil
	case unix.S_IFDIR:
		return content.KindDirectory, nil
	case unix.S_IFLNK:
		return content.KindLink, nil
	}
	return 0, errSpecial
}
