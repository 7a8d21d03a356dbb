package filetree

import (
	"crypto/sha256"
	"fmt"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
)

const bufferBytes = 128 << 10

var buffers = sync.Pool{New: func() any { return new([bufferBytes]byte) }}

// A reader hashes files during one turn. A small file costs four system calls:
// open, fstat, read and close.
type reader struct {
	cancelled func() error
	buffer    *[bufferBytes]byte
	blobs     []*content.Blob
}

// readMembers fills in the files and links among entries, which hold a name and a kind.
func (r *reader) readMembers(directory int, parent location, entries []content.Entry) error {
	for i := range entries {
		entry := &entries[i]
		at := parent.child(entry.Name)
		node, err := r.readMember(directory, entry, at)
		if err == nil && node.Kind != entry.Kind {
			err = errChanged
		}
		if err != nil {
			return explain(at, err)
		}
		entry.Node = node
	}
	return nil
}

func (r *reader) readMember(directory int, entry *content.Entry, at location) (content.Node, error) {
	switch entry.Kind {
	case content.KindFile:
		fd, err := openAt(directory, entry.Name, unix.O_NOFOLLOW)
		if err != nil {
			return content.Node{}, err
		}
		return r.consume(fd, at)
	case content.KindLink:
		n, err := uninterrupted(func() (int, error) { return unix.Readlinkat(directory, entry.Name, r.buffer[:]) })
		if err != nil {
			return content.Node{}, err
		}
		return content.Link(string(r.buffer[:n])), nil
	default:
		return entry.Node, nil
	}
}

// consume hashes an open file and closes it. Of a directory it gives only the kind.
func (r *reader) consume(fd int, at location) (content.Node, error) {
	defer closeRead(fd)
	var stat unix.Stat_t
	if err := unix.Fstat(fd, &stat); err != nil {
		return content.Node{}, err
	}
	if kind, err := kindOf(&stat); kind != content.KindFile {
		return content.Node{Kind: kind}, err
	}
	if stat.Size > content.MaxBlobBytes {
		return content.Node{}, fmt.Errorf("%w: a file may hold %d GiB", ErrTooLarge, content.MaxBlobBytes>>30)
	}
	digest, err := r.hash(fd, &stat)
	if err != nil {
		return content.Node{}, err
	}
	ref := content.Ref{Digest: digest, Size: stat.Size}
	r.blobs = append(r.blobs, &content.Blob{Ref: ref, Open: at.openFile, Origin: at.path})
	return content.File(ref, stat.Mode&unix.S_IXUSR != 0), nil
}

func (r *reader) hash(fd int, before *unix.Stat_t) (content.Digest, error) {
	read := func() (int, error) { return unix.Read(fd, r.buffer[:]) }
	n, err := uninterrupted(read)
	if err == nil && int64(n) == before.Size && n < bufferBytes {
		return content.Sum(r.buffer[:n]), nil // a short read has met the end
	}
	hash, total := sha256.New(), int64(0)
	for ; err == nil && n > 0 && total <= before.Size; n, err = uninterrupted(read) {
		if err := r.cancelled(); err != nil {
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
