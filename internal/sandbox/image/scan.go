package image

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/localcache/blobs"
)

type scanner struct {
	Options
	wire    *tripwire // nil if nothing is to be watched
	memo    *memo
	helpers chan struct{} // one token for each goroutine at work

	mutex       sync.Mutex
	index       index
	directories map[content.Ref]*content.Directory
	sums        map[content.Digest]blobs.Sums
	linked      []string // what links need of /etc, and is not yet read
	newestAt    int64
	stamps      map[uint64]bool // a set, since a part of /etc may be read twice
}

var buffers = sync.Pool{New: func() any { return new([256 << 10]byte) }}

// scan imports the system, and sets wire on each directory before it reads that.
func scan(ctx context.Context, options Options, wire *tripwire) (*index, error) {
	s := &scanner{
		Options: options, wire: wire, memo: loadMemo(options), helpers: make(chan struct{}, runtime.GOMAXPROCS(0)),
		directories: map[content.Ref]*content.Directory{}, sums: map[content.Digest]blobs.Sums{},
		stamps: map[uint64]bool{},
	}
	var mounts []content.Mount
	for paths := options.paths(); len(paths) > 0; paths, s.linked = s.linked, nil {
		for _, path := range slices.Sorted(slices.Values(paths)) {
			if slices.ContainsFunc(mounts, func(m content.Mount) bool { return within(path, "/"+m.Path) }) {
				continue
			}
			err := wire.set(s.root + path)
			var found []content.Entry
			if err == nil || isAbsent(err) {
				found, err = s.list(ctx, unix.AT_FDCWD, "", []string{s.root + path})
			}
			if err != nil {
				return nil, fmt.Errorf("read the system image: %w", err)
			}
			if len(found) > 0 {
				mounts = slices.DeleteFunc(mounts, func(m content.Mount) bool { return within("/"+m.Path, path) })
				mounts = append(mounts, content.Mount{Path: path[1:], Node: found[0].Node})
			}
		}
	}
	s.memo.save()
	return s.finish(mounts)
}

func (s *scanner) finish(mounts []content.Mount) (*index, error) {
	root, above, err := content.Merge(mounts, func(ref content.Ref) *content.Directory { return s.directories[ref] })
	if err != nil {
		return nil, err
	}
	for _, directory := range append(above, content.NewDirectory(nil)) {
		s.directories[directory.Ref] = directory
	}
	found := s.index
	for stamp := range s.stamps {
		found.Stamps += stamp
	}
	var encode func(content.Ref)
	encode = func(ref content.Ref) {
		if directory := s.directories[ref]; directory != nil {
			delete(s.directories, ref)
			for i := range directory.Entries {
				if directory.Entries[i].Kind == content.KindDirectory {
					encode(directory.Entries[i].Ref)
				}
			}
			found.Directories = append(found.Directories, directory.Encode())
		}
	}
	encode(root.Ref)
	for _, digest := range slices.SortedFunc(maps.Keys(s.sums), content.Digest.Compare) {
		found.Digests, found.Starts = append(found.Digests, digest[:]...), append(found.Starts, len(found.Sums))
		found.Sums = append(found.Sums, s.sums[digest]...)
	}
	for _, m := range mounts {
		found.Paths = append(found.Paths, "/"+m.Path)
	}
	found.Hidden = slices.DeleteFunc(found.Hidden, func(hidden string) bool {
		return !slices.ContainsFunc(found.Paths, func(path string) bool { return within(hidden, path) })
	})
	slices.Sort(found.Hidden)
	return &found, nil
}

// isAbsent reports whether an error is a fact about the system. If it comes of a change, that has tripped the wire.
func isAbsent(err error) bool {
	return errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ENOTDIR) || errors.Is(err, fs.ErrPermission)
}

// list imports some names in an open directory, whose path with a final slash is prefix. Or else they are whole paths.
func (s *scanner) list(ctx context.Context, dir int, prefix string, names []string) ([]content.Entry, error) {
	entries := make([]content.Entry, len(names))
	var group errgroup.Group
	err := ctx.Err()
	for i := 0; i < len(names) && err == nil; i++ {
		path := prefix + names[i]
		work := func() (err error) {
			entries[i].Name = names[i]
			entries[i].Node, err = s.read(ctx, dir, names[i], path)
			if errors.Is(err, fs.ErrPermission) {
				s.mutex.Lock()
				s.index.Hidden = append(s.index.Hidden, path[len(s.root):])
				s.mutex.Unlock()
			}
			if isAbsent(err) {
				entries[i].Node, err = content.Node{}, nil
			}
			return err
		}
		select {
		case s.helpers <- struct{}{}:
			group.Go(func() error {
				defer func() { <-s.helpers }()
				return work()
			})
		default:
			err = work()
		}
	}
	err = errors.Join(err, group.Wait())
	return slices.DeleteFunc(entries, func(e content.Entry) bool { return e.Kind == 0 }), err
}

func (s *scanner) read(ctx context.Context, dir int, name, path string) (_ content.Node, err error) {
	stat, err := examine(dir, name)
	if err != nil {
		return content.Node{}, &fs.PathError{Op: "examine", Path: path, Err: err}
	}
	defer func() { s.noteTimes(path, &stat, err == nil) }()
	switch {
	case !isPublic(&stat):
		return content.Node{}, fs.ErrPermission
	case stat.Mode&unix.S_IFMT == unix.S_IFDIR:
		return s.readDirectory(ctx, path)
	case stat.Mode&unix.S_IFMT == unix.S_IFREG:
		return s.readFile(path, &stat)
	}
	target, err := os.Readlink(path)
	if setting := s.linkedSetting(path[len(s.root):], target); setting != "" {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.linked = append(s.linked, setting)
	}
	return content.Link(target), err
}

func (s *scanner) noteTimes(path string, stat *unix.Statx_t, imported bool) {
	at := nanoseconds(stat.Ctime)
	if stat.Mode&unix.S_IFMT == unix.S_IFDIR { // it changes just after a file that is new in it
		at -= int64(time.Second)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if imported {
		s.stamps[changeStamp(path, stat)] = true
	}
	if at > s.newestAt || at == s.newestAt && len(path) > len(s.index.Newest) {
		s.index.Newest, s.newestAt = path, at
	}
}

func (s *scanner) readDirectory(ctx context.Context, path string) (content.Node, error) {
	if err := s.wire.set(path); err != nil {
		return content.Node{}, err
	}
	dir, err := os.OpenFile(path, unix.O_DIRECTORY, 0)
	if err != nil {
		return content.Node{}, err
	}
	defer release(dir)
	names, err := dir.Readdirnames(0)
	if err != nil {
		return content.Node{}, err
	}
	entries, err := s.list(ctx, int(dir.Fd()), path+"/", names)
	directory := content.NewDirectory(entries)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.directories[directory.Ref] = directory
	return directory.Node(), err
}

func (s *scanner) readFile(path string, stat *unix.Statx_t) (content.Node, error) {
	source := sourceOf(path)
	stamp := s.memo.stampOf(stat, source)
	ref, sums, known := s.memo.lookUp(stamp)
	if !known {
		var err error
		if ref, sums, err = hashFile(path, source); err != nil {
			return content.Node{}, err
		}
		s.memo.add(stamp, ref, sums)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sums[ref.Digest] = sums
	return content.File(ref, stat.Mode&unix.S_IXOTH != 0), nil
}

func hashFile(path string, source uint64) (content.Ref, blobs.Sums, error) {
	file, err := openFile(path)
	if err != nil {
		return content.Ref{}, nil, err
	}
	defer release(file)
	// A write through a mapping moves the file's times only if the page was clean. A failure only delays its notice.
	_ = withDescriptor(file, func(fd int) error {
		return unix.SyncFileRange(fd, 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	})
	hash, summer, buffer := sha256.New(), new(blobs.Summer), buffers.Get().(*[256 << 10]byte)
	defer buffers.Put(buffer)
	whole := io.NewSectionReader(mend(file, source), 0, math.MaxInt64)
	size, err := io.CopyBuffer(io.MultiWriter(hash, summer), whole, buffer[:])
	return content.Ref{Digest: content.Digest(hash.Sum(nil)), Size: size}, summer.Sums(), err
}
