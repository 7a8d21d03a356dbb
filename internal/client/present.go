package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/quarrylabs/quarry/internal/content"
)

// A presentFiles is a Store that takes a file from the place where it is about to be written, if that has its bytes.
// It goes by the digest alone, and learns those places from the directories that are fetched through it.
type presentFiles struct {
	content.Store
	files, directories sync.Map // from a content.Ref to one of its paths
}

func withPresentFiles(store content.Store, outputs []content.Entry, dir string) content.Store {
	p := &presentFiles{Store: store}
	p.expect(outputs, dir)
	return p
}

func (p *presentFiles) expect(entries []content.Entry, dir string) {
	for _, entry := range entries {
		path := filepath.Join(dir, entry.Name)
		switch info, err := os.Lstat(path); {
		case err != nil:
		case info.IsDir() && entry.Kind == content.KindDirectory:
			p.directories.Store(entry.Ref, path)
		case info.Mode().IsRegular() && info.Size() == entry.Size:
			p.files.Store(entry.Ref, path)
		}
	}
}

// open returns the file that may have a blob, or nil. It waits for no pipe that has taken its place.
func (p *presentFiles) open(ref content.Ref) *os.File {
	path, ok := p.files.Load(ref)
	if !ok {
		return nil
	}
	file, _ := os.OpenFile(path.(string), os.O_RDONLY|syscall.O_NONBLOCK|syscall.O_NOFOLLOW, 0)
	return file
}

// Fetch implements content.Store.
func (p *presentFiles) Fetch(ctx context.Context, refs []content.Ref, receive func(content.Ref, []byte) error) error {
	var mu sync.Mutex
	var lacking []content.Ref
	var readers errgroup.Group
	readers.SetLimit(runtime.GOMAXPROCS(0))
	for i := 0; i < len(refs) && ctx.Err() == nil; i++ {
		readers.Go(func() error {
			if data := p.read(refs[i]); data != nil {
				return receive(refs[i], data)
			}
			mu.Lock()
			defer mu.Unlock()
			lacking = append(lacking, refs[i])
			return nil
		})
	}
	if err := cmp.Or(readers.Wait(), ctx.Err()); err != nil {
		return err
	}
	return p.Store.Fetch(ctx, lacking, func(ref content.Ref, data []byte) error {
		if path, ok := p.directories.Load(ref); ok {
			if directory, err := content.DecodeDirectory(data); err == nil {
				p.expect(directory.Entries, path.(string))
			}
		}
		return receive(ref, data)
	})
}

func (p *presentFiles) read(ref content.Ref) []byte {
	file := p.open(ref)
	if file == nil {
		return nil
	}
	defer file.Close()
	data := make([]byte, ref.Size)
	if _, err := file.ReadAt(data, 0); err != nil || content.RefOf(data) != ref {
		return nil
	}
	return data
}

// Copy implements content.Store. It reads a file twice, since w cannot be rewound if the file is another.
func (p *presentFiles) Copy(ctx context.Context, ref content.Ref, w io.Writer) error {
	if file := p.open(ref); file != nil {
		defer file.Close()
		if copyChecked(ctx, io.Discard, file, ref) == nil {
			return copyChecked(ctx, w, file, ref)
		}
	}
	return p.Store.Copy(ctx, ref, w)
}

func copyChecked(ctx context.Context, w io.Writer, file *os.File, ref content.Ref) error {
	defer context.AfterFunc(ctx, func() { _ = file.Close() })()
	hash := sha256.New()
	_, err := io.CopyBuffer(io.MultiWriter(hash, w), io.NewSectionReader(file, 0, ref.Size), make([]byte, 1<<20))
	if err == nil && content.Digest(hash.Sum(nil)) != ref.Digest {
		return fmt.Errorf("%s changed while it was being replaced", file.Name())
	}
	return cmp.Or(ctx.Err(), err)
}
