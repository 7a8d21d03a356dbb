package filetree

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/quarrylabs/quarry/internal/content"
)

// MaxWriteEntries bounds one WriteAll. Trees share subtrees, so a few small
// blobs can stand for more files than any disk holds.
const MaxWriteEntries = 10_000_000

const (
	unpackWriters      = 16
	unpackStreamsAbove = 4 << 20 // bytes; smaller files are fetched in batches
)

// An unpacker fills an empty directory. It creates every path exclusively, so
// it writes through no link, even where the file system folds two names into one.
type unpacker struct {
	store content.Store
	root  *os.Root
	files map[content.Ref][]destination
}

type destination struct {
	path string
	mode os.FileMode
}

// A listing is a directory that exists, and what belongs in it.
type listing struct {
	path    string
	entries []content.Entry
}

// unpack makes the directories and links with one fetch for each level, and then
// fetches each distinct file once.
func unpack(ctx context.Context, store content.Store, entries []content.Entry, root *os.Root) error {
	u := unpacker{store: store, root: root, files: map[content.Ref][]destination{}}
	total := 0
	for level := []listing{{".", entries}}; len(level) > 0; {
		for _, l := range level {
			total += len(l.entries)
		}
		if total > MaxWriteEntries {
			return fmt.Errorf("the outputs hold more than %d files and directories", MaxWriteEntries)
		}
		directories, err := u.layOut(level)
		if err != nil {
			return err
		}
		if level, err = u.list(ctx, directories); err != nil {
			return err
		}
	}
	return u.writeFiles(ctx)
}

// layOut makes a level's links and directories, notes its files for later, and
// returns the paths of the directories.
func (u *unpacker) layOut(level []listing) (map[content.Ref][]string, error) {
	directories := map[content.Ref][]string{}
	var writers errgroup.Group
	writers.SetLimit(unpackWriters)
	for _, l := range level {
		for _, entry := range l.entries {
			at := path.Join(l.path, entry.Name)
			switch {
			case entry.Kind == content.KindLink:
				writers.Go(func() error { return u.root.Symlink(entry.Target, at) })
			case entry.Kind == content.KindDirectory:
				directories[entry.Ref] = append(directories[entry.Ref], at)
				writers.Go(func() error { return u.root.Mkdir(at, 0o777) })
			case entry.Executable:
				u.files[entry.Ref] = append(u.files[entry.Ref], destination{at, 0o777})
			default:
				u.files[entry.Ref] = append(u.files[entry.Ref], destination{at, 0o666})
			}
		}
	}
	return directories, writers.Wait()
}

func (u *unpacker) list(ctx context.Context, directories map[content.Ref][]string) ([]listing, error) {
	if len(directories) == 0 {
		return nil, nil
	}
	var mu sync.Mutex
	var level []listing
	err := u.store.Fetch(ctx, slices.Collect(maps.Keys(directories)), func(ref content.Ref, data []byte) error {
		directory, err := content.DecodeDirectory(data)
		if err != nil {
			return fmt.Errorf("%s: %w", directories[ref][0], err)
		}
		mu.Lock()
		defer mu.Unlock()
		for _, at := range directories[ref] {
			level = append(level, listing{at, directory.Entries})
		}
		return nil
	})
	return level, err
}

func (u *unpacker) writeFiles(ctx context.Context) error {
	var small, large []content.Ref
	for ref := range u.files {
		if ref.Size > unpackStreamsAbove {
			large = append(large, ref)
		} else {
			small = append(small, ref)
		}
	}
	// A full pool blocks the fetch, which bounds the bytes in memory.
	writers, ctx := errgroup.WithContext(ctx)
	writers.SetLimit(unpackWriters + 1)
	writers.Go(func() error {
		return u.store.Fetch(ctx, small, func(ref content.Ref, data []byte) error {
			for _, to := range u.files[ref] {
				if ctx.Err() != nil {
					break
				}
				writers.Go(func() error {
					return u.create(to, func(file *os.File) error {
						_, err := file.Write(data)
						return err
					})
				})
			}
			return ctx.Err()
		})
	})
	for _, ref := range large {
		writers.Go(func() error { return u.stream(ctx, ref) })
	}
	return writers.Wait()
}

// stream fetches a large file to its first destination, and copies it from there.
func (u *unpacker) stream(ctx context.Context, ref content.Ref) error {
	return u.create(u.files[ref][0], func(first *os.File) error {
		if err := u.store.Copy(ctx, ref, first); err != nil {
			return err
		}
		for _, to := range u.files[ref][1:] {
			if _, err := first.Seek(0, io.SeekStart); err != nil {
				return err
			}
			err := u.create(to, func(file *os.File) error {
				_, err := io.Copy(file, first)
				return errors.Join(err, ctx.Err())
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func (u *unpacker) create(to destination, fill func(*os.File) error) error {
	file, err := u.root.OpenFile(to.path, os.O_RDWR|os.O_CREATE|os.O_EXCL, to.mode)
	if err != nil {
		return err
	}
	return errors.Join(fill(file), file.Close())
}
