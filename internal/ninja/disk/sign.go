package disk

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"iter"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
)

// A Sight is how much of a file counts. Each before Owned has the file's kind and mode, and a link's target. The numbers are stored.
type Sight uint32

// The sights.
const (
	Bytes     Sight = iota
	Dated           // the bytes, and the time of the last change to them, or both times of a directory
	Opened          // the bytes, and all that Examined has
	Examined        // the owner, a file's or a link's times, and a file's size, inode, count of links and attributes
	Listed          // a directory's names, of which the caller makes the Signature
	Glanced         // as Bytes, of a generated file that was only asked about
	Owned           // only the owner, the extended attributes and a device's number
	Backdated       // only the time, if that was chosen and not given by the clock
	Kind            // only that
	Content         // as Bytes, without the mode
)

// A Signature is a hash of a Sight of a file.
type Signature uint64

// Absent is the Signature of no file. Unknown is equal to no file's.
const Absent, Unknown Signature = 0, 1

// Sign returns the Signature of what is at id.
func (t *Table) Sign(id ID, sight Sight) Signature {
	f := t.examine(id)
	switch {
	case f == nil:
		return Absent
	case sight == Owned:
		return t.signOwned(id, f)
	case sight == Backdated:
		return t.chosenTime(id)
	case sight == Kind:
		return Signature(f.stat.Mode & unix.S_IFMT)
	case sight == Content:
		digest := t.Node(id).Digest
		return t.Sign(id, Kind) + Signature(xxhash.Sum64(digest[:]))
	case sight != Bytes && sight != Glanced:
		return t.sign(id, f, sight)
	case f.bytes == Absent:
		f.bytes = t.sign(id, f, Bytes)
	}
	return f.bytes
}

func (t *Table) sign(id ID, f *found, sight Sight) Signature {
	var scratch [96]byte
	text := binary.LittleEndian.AppendUint32(scratch[:0], f.stat.Mode)
	if f.stat.IsLink() || f.stat.IsRegular() && sight != Examined {
		node := t.Node(id)
		if text = append(text, node.Digest[:]...); node.Kind == 0 {
			sight = Examined
		}
	}
	add := func(numbers ...int64) {
		for _, number := range numbers {
			text = binary.LittleEndian.AppendUint64(text, uint64(number))
		}
	}
	if sight == Dated || sight > Dated && (f.stat.IsRegular() || f.stat.IsLink()) {
		add(f.stat.Modified)
	}
	if sight == Dated && f.stat.IsDir() || sight > Dated && (f.stat.IsRegular() || f.stat.IsLink()) {
		add(f.stat.Changed)
	}
	if sight > Dated {
		add(int64(f.stat.User), int64(f.stat.Group))
	}
	if sight > Dated && f.stat.IsRegular() {
		add(f.stat.Size, t.attributesOf(id, f), int64(f.stat.Inode), int64(f.stat.Links))
	}
	return Signature(xxhash.Sum64(text))
}

func (t *Table) attributesOf(id ID, f *found) int64 {
	if !f.hasAttributes {
		f.attributes, f.hasAttributes = hashAttributes(t.Path(id)), true
	}
	return f.attributes
}

func (t *Table) signOwned(id ID, f *found) Signature {
	var device unix.Stat_t
	if kind := f.stat.Mode & unix.S_IFMT; kind == unix.S_IFCHR || kind == unix.S_IFBLK {
		_ = unix.Lstat(t.Path(id), &device) // one that has gone differs too
	}
	return Signature(xxhash.Sum64(fmt.Append(nil, f.stat.User, f.stat.Group, t.attributesOf(id, f), device.Rdev)))
}

// chosenTime returns Absent for a time that the clock may have given.
func (t *Table) chosenTime(id ID) Signature {
	if stat := t.Stat(id); stat.Exists() && (stat.Modified > stat.Changed || stat.Modified < Born(t.Path(id))) {
		return Signature(xxhash.Sum64(fmt.Append(nil, stat.Modified)))
	}
	return Absent
}

// SignSetting returns the Signature of what one of the kernel's files says now. Its Stat would not tell of a change.
func SignSetting(path string) Signature {
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return Absent
	}
	defer unix.Close(fd)
	text := make([]byte, os.Getpagesize()) // a setting fits in one
	n, _ := unix.Read(fd, text)            // a directory says nothing
	return Signature(xxhash.Sum64(text[:max(n, 0)]))
}

// Boot returns a Signature that changes whenever the machine starts.
func Boot() Signature { return SignSetting("/proc/sys/kernel/random/boot_id") }

// HasGivenAttributes reports whether a file has a capability or an attribute of the user's. Others may be the system's, which every file gets.
func HasGivenAttributes(path string) bool {
	return slices.ContainsFunc(attributeNames(path), func(name string) bool { return name == "security.capability" || strings.HasPrefix(name, "user.") })
}

const mostAttributeBytes = 64 << 10 // of a list or a value

func attributeNames(path string) []string {
	if size, _ := unix.Llistxattr(path, nil); size <= 0 { // a file system may have none
		return nil
	}
	names := make([]byte, mostAttributeBytes)
	size, _ := unix.Llistxattr(path, names)
	return strings.Split(string(names[:max(size, 0)]), "\x00")
}

// Attributes yields the name and the value of each extended attribute of a file. A value lasts until the next.
func Attributes(path string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		var value []byte
		for _, name := range attributeNames(path) {
			if value == nil {
				value = make([]byte, mostAttributeBytes)
			}
			if size, _ := unix.Lgetxattr(path, name, value); name != "" && !yield(name, value[:max(size, 0)]) {
				return
			}
		}
	}
}

func hashAttributes(path string) int64 {
	var text []byte
	for name, value := range Attributes(path) {
		text = append(append(append(text, name...), 0), value...)
	}
	return int64(xxhash.Sum64(text))
}

// Node returns what is at id as content. A directory has only its Kind, and what cannot be content has none.
func (t *Table) Node(id ID) content.Node {
	f := t.examine(id)
	if f == nil {
		return content.Node{}
	}
	if !f.hashed {
		f.hashed = true
		f.read(t.Path(id))
		t.effort += f.effort()
	}
	return f.node
}

// effort is what a later build is spared if f is saved.
func (f *found) effort() int64 {
	if !f.lasting {
		return 0
	}
	return lookEffort + f.stat.Size
}

// Hash reads on all processors those of the files whose Node is not known.
func (t *Table) Hash(ids []ID) {
	var group errgroup.Group
	var read []*found
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, id := range ids {
		if f := t.examine(id); f != nil && !f.hashed && f.stat.IsRegular() {
			path := t.Path(id)
			f.hashed, read = true, append(read, f)
			group.Go(func() error {
				f.read(path)
				return nil
			})
		}
	}
	_ = group.Wait()
	for _, f := range read {
		t.effort += f.effort()
	}
}

// Wrote takes the caller's word for the content that it has just put at id.
func (t *Table) Wrote(id ID, node content.Node) {
	if t.Refresh(id); t.files[id].found != nil && node.Kind == content.KindFile {
		f := t.files[id].found
		f.node, f.hashed, f.racy, f.bytes = node, true, false, Absent
		file, err := Open(t.Path(id))
		if f.lasting = f.lasting && err == nil && !mayHaveWriter(file); err == nil {
			file.Close()
		}
	}
}

var buffers = sync.Pool{New: func() any { return new([128 << 10]byte) }}

func (f *found) read(path string) {
	switch {
	case f.stat.IsDir():
		f.node = content.Node{Kind: content.KindDirectory}
	case f.stat.IsLink():
		if target, err := os.Readlink(path); err == nil {
			f.node = content.Link(target)
		}
	case f.stat.IsRegular():
		file, err := Open(path)
		if err != nil {
			return
		}
		defer file.Close()
		f.lasting = f.lasting && !mayHaveWriter(file)
		if ref, err := hashFile(file); err == nil {
			f.node = content.File(ref, f.stat.Mode&0o100 != 0)
		}
	}
}

// Open opens a file for reading, and does not wait if it has become a pipe.
func Open(path string) (*os.File, error) { return os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0) }

func hashFile(file *os.File) (content.Ref, error) {
	buffer, _ := buffers.Get().(*[128 << 10]byte)
	defer buffers.Put(buffer)
	hash := sha256.New()
	size, err := io.CopyBuffer(hash, struct{ io.Reader }{file}, buffer[:]) // the wrapper hides WriteTo, which has a buffer of its own
	return content.Ref{Digest: content.Digest(hash.Sum(nil)), Size: size}, err
}

// Sign returns the Signature of the Bytes of a file that no Table has, and whose content the caller knows.
func Sign(path string, node content.Node) Signature {
	t := New()
	id := t.Resolve(Root, path, false, nil)
	t.Wrote(id, node)
	return t.Sign(id, Bytes)
}
