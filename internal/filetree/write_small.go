package filetree

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"strings"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
)

// What may be fetched and not yet written. Beyond that the fetch waits.
const (
	backlogFiles = 4096
	backlogBytes = 64 << 20
)

type smallFile struct {
	destination
	data []byte
}

// writeSmall fetches files in batches, while writers with their own descriptor tables create them.
func (u *unpacker) writeSmall(ctx context.Context, refs []content.Ref) error {
	top, err := u.root.Open(".")
	if err != nil {
		return err
	}
	defer func() { _ = top.Close() }()
	topFD := int(top.Fd())
	backlog, room := make(chan smallFile, backlogFiles), semaphore.NewWeighted(backlogBytes)
	group, ctx := errgroup.WithContext(ctx)
	for range min(len(refs), unpackWriters) {
		group.Go(func() error {
			ownDescriptorTable()
			for file := range backlog {
				if err := file.create(topFD, u.sync); err != nil {
					return &fs.PathError{Op: "write", Path: file.path, Err: err}
				}
				room.Release(int64(len(file.data)))
			}
			return nil
		})
	}
	group.Go(func() error {
		defer close(backlog)
		return u.store.Fetch(ctx, refs, func(ref content.Ref, data []byte) error {
			for _, to := range u.files[ref] {
				if err := room.Acquire(ctx, int64(len(data))); err != nil {
					return err
				}
				select {
				case backlog <- smallFile{to, data}:
				case <-ctx.Done():
					return ctx.Err()
				}
			}
			return nil
		})
	})
	return group.Wait()
}

func (f smallFile) create(top int, sync func(fd int) error) error {
	fd, err := createBelow(top, f.path, f.mode)
	if err != nil {
		return err
	}
	for rest := f.data; len(rest) > 0 && err == nil; {
		var n int
		n, err = uninterrupted(func() (int, error) { return unix.Write(fd, rest) })
		rest = rest[max(n, 0):]
	}
	return errors.Join(err, sync(fd), unix.Close(fd))
}

// createBelow creates a file at a path of any length. Its directories are an
// unpacker's own, inside one that no other user can enter, so none is a link.
func createBelow(directory int, path string, mode os.FileMode) (int, error) {
	if len(path) < unix.PathMax {
		return uninterrupted(func() (int, error) {
			return unix.Openat(directory, path, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, uint32(mode))
		})
	}
	cut := strings.LastIndexByte(path[:unix.PathMax], '/')
	if cut < 0 {
		return 0, unix.ENAMETOOLONG
	}
	below, err := openAt(directory, path[:cut], unix.O_DIRECTORY|unix.O_NOFOLLOW)
	if err != nil {
		return 0, err
	}
	defer closeRead(below)
	return createBelow(below, path[cut+1:], mode)
}
