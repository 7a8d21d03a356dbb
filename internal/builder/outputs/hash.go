package outputs

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/localcache/trees"
	"github.com/quarrylabs/quarry/internal/step"
)

const parallelHashes = 16

var buffers = sync.Pool{New: func() any { return new([256 << 10]byte) }}

// A batch is the written files and directories that still need a hash.
type batch struct {
	lenient     bool // a directory may hold sockets and pipes, which are left out
	files       []*place
	directories []*place // children first
}

// gather adds to b all at and below p that has no hash.
func (c *collector) gather(p *place, b *batch) error {
	if p.hashed {
		if p.node.Kind == content.KindDirectory {
			c.usesInputDirectory = true
		}
		return nil
	}
	switch p.node.Kind {
	case content.KindFile:
		b.files = append(b.files, p)
	case content.KindDirectory:
		if err := c.list(p); err != nil {
			return err
		}
		c.usesInputDirectory = c.usesInputDirectory || p.lower != trees.Empty
		for _, name := range slices.Sorted(maps.Keys(p.upper)) {
			child, err := c.child(p, name)
			if isUnreachable(err) { // a deleted input
				continue
			}
			if err == nil && (child.node.Kind != 0 || !b.lenient) {
				err = c.gather(child, b)
			}
			if err != nil {
				return err
			}
		}
		b.directories = append(b.directories, p)
	default:
		return unreachable(fmt.Sprintf("%q is not a file, a directory or a link", p.path))
	}
	p.hashed = true
	return nil
}

// hash gives every place in b its Node, and puts its blob in the bundle.
func (c *collector) hash(ctx context.Context, b *batch) error {
	if len(b.files) == 1 {
		if err := c.hashFile(ctx, b.files[0]); err != nil {
			return err
		}
	} else {
		group, ctx := errgroup.WithContext(ctx)
		var taken atomic.Int64
		for range min(len(b.files), parallelHashes) {
			group.Go(func() (err error) {
				for i := taken.Add(1) - 1; i < int64(len(b.files)) && err == nil; i = taken.Add(1) - 1 {
					err = c.hashFile(ctx, b.files[i])
				}
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	for _, p := range b.files {
		c.result.Written = append(c.result.Written, c.fileAt(p))
	}
	for _, p := range b.directories {
		if err := c.hashDirectory(p); err != nil {
			return err
		}
	}
	return nil
}

func (c *collector) fileAt(p *place) File { return File{p.node.Ref, p.sums, c.onDisk(p)} }

// openFile spends no system calls on the poller, as os.Open would, and follows no last link.
func openFile(path string) (*os.File, error) {
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC|unix.O_NOFOLLOW, 0)
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	return os.NewFile(uintptr(fd), path), nil
}

func (c *collector) hashFile(ctx context.Context, p *place) error {
	turn := c.Turns.Take(ctx)
	defer turn.End()
	path := c.onDisk(p)
	file, err := openFile(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if info.Size() > content.MaxBlobBytes || c.writtenBytes.Add(info.Size()) > trees.MaxBytes {
		return step.Fail(step.LimitExceeded, "with %q the outputs pass %d GiB in one file or %d GiB in all",
			p.path, content.MaxBlobBytes>>30, trees.MaxBytes>>30)
	}
	// Holes take no room in the sandbox, but do in every cache.
	const sector = 512
	holes := info.Size() - sector*info.Sys().(*syscall.Stat_t).Blocks
	if holes > 0 && c.holeBytes.Add(holes) > c.MostHoles {
		return step.Fail(step.LimitExceeded, "with %q the holes in the outputs pass the step's limit of %d MiB of disk",
			p.path, c.MostHoles>>20)
	}
	buffer := buffers.Get().(*[256 << 10]byte)
	defer buffers.Put(buffer)
	hashed := NewHasher()
	for left := info.Size(); left > 0; {
		if err := turn.Yield(ctx); err != nil {
			return err
		}
		n, err := file.Read(buffer[:min(left, int64(len(buffer)))])
		if err != nil {
			return fmt.Errorf("hash %s: %w", path, err)
		}
		_, _ = hashed.Write(buffer[:n])
		left -= int64(n)
	}
	p.sums = hashed.summer.Sums()
	p.node = content.File(hashed.Ref(), info.Mode()&0o100 != 0)
	c.result.Bundle.Add(&content.Blob{Ref: p.node.Ref, Open: c.opener(path), Origin: p.path})
	return nil
}

type countedFile struct {
	io.ReadCloser
	count func(bytes int)
}

func (f countedFile) Read(buffer []byte) (int, error) {
	n, err := f.ReadCloser.Read(buffer)
	if n > 0 && f.count != nil {
		f.count(n)
	}
	return n, err
}

func (c *collector) hashDirectory(p *place) (err error) {
	var draft trees.Draft
	for i, entry := range p.lower.Entries {
		if _, written := p.upper[entry.Name]; !written {
			draft.Add(entry.Name, entry.Node, p.lower.Children[i])
		}
	}
	for name, child := range p.children {
		if child.written && child.node.Kind != 0 {
			draft.Add(name, child.node, child.tree)
		}
	}
	if p.tree, err = c.join(p, &draft); err == nil {
		p.node = p.tree.Node()
	}
	return err
}

// join makes the tree of the directory at p, and puts its blob in the bundle.
func (c *collector) join(p *place, draft *trees.Draft) (*trees.Tree, error) {
	tree, err := draft.Tree()
	if err != nil {
		return nil, err
	} else if tree.Size > content.MaxDirectoryBytes {
		return nil, step.Fail(step.LimitExceeded, "listing the directory %q takes more than %d MiB",
			p.path, content.MaxDirectoryBytes>>20)
	}
	c.result.Bundle.Add(tree.Blob())
	return c.Trees.Remember(tree), nil
}
