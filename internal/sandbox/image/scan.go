package image

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
)

// format begins every image. It changes with the encoding below, and with
// whatever else the sandbox shows to steps.
var format = "quarry image 3\n" + limits

// Stand-ins for a mode, which is never zero or one.
const (
	absent     = 0
	unreadable = 1 // by this user, and so by its steps
)

// An entry is one path's share of the image.
type entry struct {
	mode   uint32
	digest content.Digest
}

type scanner struct {
	wire    *tripwire     // nil if nothing is to be watched
	memo    *memo         // nil if sizes and times are to stand for bytes
	helpers chan struct{} // one token for each goroutine at work

	watchFiles bool // as well as directories
	ear        *ear // nil if nothing is to be enrolled

	mutex    sync.Mutex
	newest   string // the path with the latest ctime
	newestAt int64
	unlisted []string
	files    int64    // the regular ones
	sample   []string // of those that got a watch; see spareWatches
}

func newScanner(wire *tripwire, hashes *memo) *scanner {
	return &scanner{wire: wire, memo: hashes, helpers: make(chan struct{}, runtime.GOMAXPROCS(0))}
}

var buffers = sync.Pool{New: func() any { return new([256 << 10]byte) }}

// A survey is what a scan finds.
type survey struct {
	digest   content.Digest
	newest   string // the path that had changed last
	unlisted string // the directories that may be entered and not listed, each followed by NUL
}

// scan sets wire on the paths and returns their survey, which is right as long as wire is intact.
func scan(ctx context.Context, options Options, wire *tripwire) (survey, error) {
	for _, path := range options.Paths {
		// The directories that hold the paths are busy, so one is watched only for a path that is missing.
		err := wire.set(path)
		for watched := path; isGone(err); {
			watched = filepath.Dir(watched)
			err = wire.set(watched)
		}
		if err != nil && !errors.Is(err, fs.ErrPermission) {
			return survey{}, fmt.Errorf("watch %s: %w", path, err)
		}
	}
	if err := errors.Join(wire.remote.note(ctx), wire.all.note(ctx)); err != nil {
		return survey{}, fmt.Errorf("read the system image: %w", err)
	}
	covering := wire.claim()
	if wire.remote.age(ctx); !covering {
		wire.all.age(ctx)
	}
	s := newScanner(wire, loadMemo(options))
	if s.watchFiles = covering; !covering {
		s.ear = wire.all.ear
	}
	found, err := s.survey(ctx, options.Paths)
	wire.all.enrolled = err == nil && !covering
	if err == nil && covering {
		err = wire.markCovered(s.sample)
	}
	return found, err
}

func (s *scanner) survey(ctx context.Context, paths []string) (survey, error) {
	digest, err := s.list(ctx, unix.AT_FDCWD, "", slices.Sorted(slices.Values(paths)))
	if err != nil {
		return survey{}, fmt.Errorf("read the system image: %w", err)
	}
	s.memo.save()
	return survey{digest: content.Sum(append([]byte(format), digest[:]...)), newest: s.newest, unlisted: strings.Join(s.unlisted, "")}, nil
}

func isGone(err error) bool { return errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ENOTDIR) }

// list hashes the sorted entries of the open directory dir, whose path with a final slash is prefix.
func (s *scanner) list(ctx context.Context, dir int, prefix string, names []string) (content.Digest, error) {
	entries := make([]entry, len(names))
	var group errgroup.Group
	err := ctx.Err()
	for i := 0; i < len(names) && err == nil; i++ {
		var stat unix.Statx_t
		if stat, err = s.examine(dir, prefix, names[i]); err != nil {
			entries[i], err = explain(prefix+names[i], err)
			continue
		}
		if digest, known := s.recall(&stat); known {
			entries[i] = entry{modeOf(&stat), digest}
			continue
		}
		err = s.delegate(&group, func() (err error) {
			entries[i], err = s.read(ctx, prefix+names[i], stat)
			if s.memo == nil { // only the times of a directory or a link show a change that was undone
				entries[i].digest = content.Sum(fmt.Append(nil, entries[i].digest, hashTimes(&stat)))
			}
			return err
		})
	}
	if err := errors.Join(err, group.Wait()); err != nil {
		return content.Digest{}, err
	}
	var encoding []byte
	for i, e := range entries {
		encoding = append(append(encoding, names[i]...), 0)
		encoding = append(binary.LittleEndian.AppendUint32(encoding, e.mode), e.digest[:]...)
	}
	return content.Sum(encoding), nil
}

// recall spares reading a file.
func (s *scanner) recall(stat *unix.Statx_t) (digest content.Digest, known bool) {
	if s.memo != nil {
		return s.memo.lookUp(stat)
	}
	return hashTimes(stat), stat.Mode&unix.S_IFMT == unix.S_IFREG
}

// hashTimes leaves out the number of the inode, which not every remote file system keeps.
func hashTimes(stat *unix.Statx_t) content.Digest {
	return content.Sum(fmt.Append(nil, stat.Size, nanoseconds(stat.Mtime), nanoseconds(stat.Ctime)))
}

// examine also counts a regular file, and may watch it.
func (s *scanner) examine(dir int, prefix, name string) (unix.Statx_t, error) {
	s.ear.enrol(dir, name) // first, so that a change is either seen or heard
	stat, err := examine(dir, name)
	regular := err == nil && stat.Mode&unix.S_IFMT == unix.S_IFREG
	if regular && s.watchFiles {
		if err = s.wire.set(prefix + name); err == nil || errors.Is(err, fs.ErrPermission) {
			stat, err = examine(dir, name)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if regular {
		if s.files++; s.watchFiles && len(s.sample) < spareWatches {
			s.sample = append(s.sample, prefix+name)
		}
	}
	at := nanoseconds(stat.Ctime)
	if s.memo != nil && stat.Mode&unix.S_IFMT == unix.S_IFDIR { // it changes just after a file that is new in it
		at -= int64(time.Second)
	}
	if err == nil && (at > s.newestAt || at == s.newestAt && len(prefix+name) > len(s.newest)) {
		s.newest, s.newestAt = prefix+name, at
	}
	return stat, err
}

// delegate does work in the group if a helper is free, and otherwise at once.
func (s *scanner) delegate(group *errgroup.Group, work func() error) error {
	select {
	case s.helpers <- struct{}{}:
		group.Go(func() error {
			defer func() { <-s.helpers }()
			return work()
		})
		return nil
	default:
		return work()
	}
}

func (s *scanner) read(ctx context.Context, path string, stat unix.Statx_t) (entry, error) {
	e := entry{mode: modeOf(&stat)}
	var err error
	switch stat.Mode & unix.S_IFMT {
	case unix.S_IFDIR:
		if e.digest, err = s.readDirectory(ctx, path); err == nil {
			e.digest, err = withListedRights(e.digest, path, &stat)
		}
		if errors.Is(err, fs.ErrPermission) && unix.Access(path, unix.X_OK) == nil {
			s.mutex.Lock()
			s.unlisted = append(s.unlisted, path+"\x00")
			s.mutex.Unlock()
		}
	case unix.S_IFREG:
		if e.digest, err = hashFile(path); err == nil {
			e.digest, err = withListedRights(e.digest, path, &stat)
		}
		if err == nil {
			s.memo.add(&stat, e.digest)
		} else if errors.Is(err, fs.ErrPermission) && unix.Access(path, unix.X_OK) == nil { // as sudo is on some systems
			e.digest, err = content.Sum(fmt.Appendf(nil, "a program of %d bytes from %d", stat.Size, nanoseconds(stat.Mtime))), nil
		}
	case unix.S_IFLNK:
		var target string
		target, err = os.Readlink(path)
		e.digest = content.Sum([]byte(target))
	}
	if err != nil {
		return explain(path, err)
	}
	return e, nil
}

// explain turns the errors that are facts about the image into entries.
func explain(path string, err error) (entry, error) {
	switch {
	case isGone(err): // a missing path, or a change that has tripped the wire
		return entry{mode: absent}, nil
	case errors.Is(err, fs.ErrPermission):
		return entry{mode: unreadable}, nil
	case errors.As(err, new(*fs.PathError)) || errors.Is(err, errCannotWatch):
		return entry{}, err
	default:
		return entry{}, &fs.PathError{Op: "read", Path: path, Err: err}
	}
}

func (s *scanner) readDirectory(ctx context.Context, path string) (content.Digest, error) {
	if err := s.wire.set(path); err != nil {
		return content.Digest{}, err
	}
	fd, err := unix.Open(path, unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return content.Digest{}, err
	}
	dir := os.NewFile(uintptr(fd), path)
	defer release(dir)
	names, err := dir.Readdirnames(0)
	if err != nil {
		return content.Digest{}, err
	}
	slices.Sort(names)
	return s.list(ctx, fd, path+"/", names)
}

func hashFile(path string) (content.Digest, error) {
	file, err := openFile(path)
	if err != nil {
		return content.Digest{}, err
	}
	defer release(file)
	// A write through a mapping moves the file's times only if the page was clean, and the memo relies on those times.
	// A failure leaves the hash right, and a file that cannot be written back is the hourly reading's to find.
	_ = withDescriptor(file, func(fd int) error { return unix.SyncFileRange(fd, 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT) })
	hash := sha256.New()
	err = copyFile(hash, file)
	return content.Digest(hash.Sum(nil)), err
}

func readFile(path string, into io.Writer) error {
	file, err := openFile(path)
	if err != nil {
		return err
	}
	defer release(file)
	return copyFile(into, file)
}

// openFile does not wait, since the file may have become a pipe after it was examined.
func openFile(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0)
}

func copyFile(into io.Writer, file *os.File) error {
	buffer, _ := buffers.Get().(*[256 << 10]byte)
	defer buffers.Put(buffer)
	// Without the wrapper, File.WriteTo would bring a buffer of its own.
	_, err := io.CopyBuffer(into, struct{ io.Reader }{file}, buffer[:])
	return err
}
