package client

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/filetree"
)

// A FileKind is a sort of file that a command writes at a path which the user gives.
type FileKind struct {
	Flag string
	Mode os.FileMode
	// Recognise reports whether a text is wholly of this kind, so that a new one may replace it.
	Recognise func(io.Reader) bool
}

// WriteFile puts data at path, or where a link there leads. A stream, a pipe or a device is only written to.
func (d *Disk) WriteFile(ctx context.Context, kind FileKind, path string, data []byte) error {
	stream, err := openStream(ctx, path)
	if errors.Is(err, errNoStream) {
		path = realPath(path)
		return d.replaceFile(ctx, kind, filepath.Dir(path), filepath.Base(path), data)
	} else if err != nil {
		return err
	}
	err = new(Grace).Do(ctx, func() error {
		_, err := stream.Write(data)
		return err
	})
	return errors.Join(err, stream.Close())
}

// OpenLog is WriteFile for a file that begins empty, and grows. If that lies in a directory of sources,
// they are sealed again, so that the build does not depend on an earlier log.
func (d *Disk) OpenLog(ctx context.Context, kind FileKind, path string) (*os.File, error) {
	if stream, err := openStream(ctx, path); !errors.Is(err, errNoStream) {
		return stream, err
	}
	path = realPath(path)
	dir, name := filepath.Dir(path), filepath.Base(path)
	flags := os.O_WRONLY | os.O_CREATE | os.O_APPEND | unix.O_NOFOLLOW
	if present := new(unix.Stat_t); unix.Lstat(path, present) == nil && present.Size > 0 {
		if present.Nlink == 1 && kind.isAt(path) { // so it keeps its mode, and may be a mount
			flags |= os.O_TRUNC
		} else if err := d.replaceFile(ctx, kind, dir, name, nil); err != nil {
			return nil, err
		}
	}
	g := d.guard(kind.Flag, dir, []string{name})
	if err := g.check(name); err != nil {
		return nil, err
	}
	d.own = append(d.own, path)
	file, err := os.OpenFile(path, flags, kind.Mode)
	if err == nil && d.knowsSources() && g.sources.touches(name) {
		if err := d.Sealed.resealAfter(ctx, d.Sealed.seal(ctx)); err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
	return file, err
}

func (d *Disk) replaceFile(ctx context.Context, kind FileKind, dir, name string, data []byte) error {
	if _, err := os.Stat(dir); err != nil {
		return err
	}
	return filetree.WriteFile(dir, name, data, kind.Mode, func() ([]filetree.Move, error) {
		path, g := filepath.Join(dir, name), d.guard(kind.Flag, dir, []string{name})
		move := filetree.Move{Name: name, Over: []content.Node{content.File(content.RefOf(data), false)}}
		if err := g.check(name); err != nil {
			return nil, err
		} else if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
			return []filetree.Move{move}, nil
		}
		present, err := filetree.NodeAt(ctx, path)
		if err != nil {
			return nil, err
		}
		if present.Kind != content.KindFile || present.Size > 0 && g.sources.touches(name) && !kind.isAt(path) {
			return nil, inputErrorf("%s would replace %s, which is not what an earlier %[1]s left there; "+
				"remove it, or write elsewhere", kind.Flag, path)
		}
		move.Over = append(move.Over, present)
		return []filetree.Move{move}, nil
	})
}

func (k FileKind) isAt(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	return k.Recognise(file)
}

var errNoStream = errors.New("it is a plain file, or absent")

// openStream shares a descriptor that the path names, since one opened anew would have an offset of its own.
func openStream(ctx context.Context, path string) (*os.File, error) {
	for place := range filetree.Way(absolute(path)) {
		for _, dir := range []string{"/dev/fd/", "/proc/" + filepath.Base(realPath("/proc/self")) + "/fd/"} {
			if fd, err := strconv.ParseUint(strings.TrimPrefix(place, dir), 10, 31); err == nil && !isDirectory(place) {
				copied, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
				return os.NewFile(uintptr(copied), path), err
			}
		}
	}
	if info, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) || err == nil && info.Mode().IsRegular() {
		return nil, errNoStream
	}
	var stream *os.File
	if err := new(Grace).Do(ctx, func() (err error) { // a pipe opens only once it has a reader
		stream, err = os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
		return err
	}); err != nil {
		return nil, err
	}
	return stream, nil
}

func isDirectory(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir()
}
