package filetree

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"path"

	"golang.org/x/sync/errgroup"

	"github.com/quarrylabs/quarry/internal/content"
)

const (
	unpackWriters      = 16
	unpackStreamsAbove = 4 << 20 // bytes; smaller files are fetched in batches
)

// An unpacker fills an empty directory. It creates every path exclusively, so
// it writes through no link, even where the file system folds two names into one.
type unpacker struct {
	store    content.Store
	root     *os.Root
	listings listings
	files    map[content.Ref][]destination
	sync     func(fd int) error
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

// unpack makes the directories and links, a level at a time, and then fetches each distinct file once.
func unpack(ctx context.Context, store content.Store, entries []content.Entry, known listings, root *os.Root, sync func(int) error) (err error) {
	u := unpacker{store: store, root: root, listings: known, files: map[content.Ref][]destination{}, sync: sync}
	directories := map[string]bool{}
	for _, entry := range entries { // before any link is made
		if err := root.MkdirAll(path.Dir(entry.Name), 0o700); err != nil {
			return err
		}
	}
	for level := []listing{{".", entries}}; len(level) > 0; {
		if level, err = u.layOut(level); err != nil || ctx.Err() != nil {
			return cmp.Or(err, ctx.Err())
		}
		for _, made := range level {
			directories[made.path] = true
		}
	}
	if err := u.writeFiles(ctx); err != nil {
		return err
	}
	var syncs errgroup.Group
	syncs.SetLimit(unpackWriters)
	for dir := range directories {
		syncs.Go(func() error { return syncDirectory(root.Open, dir, sync) })
	}
	return syncs.Wait()
}

// layOut makes a level's links and directories, notes its files for later, and returns the next level.
func (u *unpacker) layOut(level []listing) (next []listing, _ error) {
	var writers errgroup.Group
	writers.SetLimit(unpackWriters)
	for _, l := range level {
		for _, entry := range l.entries {
			at := path.Join(l.path, entry.Name)
			switch {
			case entry.Kind == content.KindLink:
				writers.Go(func() error { return u.root.Symlink(entry.Target, at) })
			case entry.Kind == content.KindDirectory:
				next = append(next, listing{at, u.listings[entry.Ref]})
				writers.Go(func() error { return u.root.Mkdir(at, 0o777) })
			case entry.Executable:
				u.files[entry.Ref] = append(u.files[entry.Ref], destination{at, 0o777})
			default:
				u.files[entry.Ref] = append(u.files[entry.Ref], destination{at, 0o666})
			}
		}
	}
	return next, writers.Wait()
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
	streams, ctx := errgroup.WithContext(ctx)
	streams.SetLimit(unpackWriters + 1)
	streams.Go(func() error { return u.writeSmall(ctx, small) })
	for _, ref := range large {
		streams.Go(func() error { return u.stream(ctx, ref) })
	}
	return streams.Wait()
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
	return errors.Join(fill(file), u.sync(int(file.Fd())), file.Close())
}
