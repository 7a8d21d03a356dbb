// Package filetree moves content between the disk and its Merkle form.
//
// Content keeps bytes, names, the owner's executable bit, links and empty
// directories, and nothing else.
package filetree

import (
	"cmp"
	"context"
	"runtime"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
)

// Options say how a Scanner reads the disk.
type Options struct {
	// SkipGit leaves every entry called .git out of directories, as the client does.
	SkipGit bool
}

// A Scanner hashes files and directories in parallel. It implements seal.Files,
// and is safe for concurrent use. It reads each directory once and remembers
// the outcome, errors too, so it serves one submission.
//
// A file that changes or vanishes while it is read is a *content.ChangedError.
type Scanner struct {
	bundle  *content.Bundle
	options Options
	turns   chan struct{} // bounds the threads, descriptors and buffers in use

	mu    sync.Mutex
	scans map[location]func() (content.Node, error)
}

// NewScanner returns a Scanner that adds what it finds to bundle.
func NewScanner(bundle *content.Bundle, options Options) *Scanner {
	return &Scanner{
		bundle:  bundle,
		options: options,
		turns:   make(chan struct{}, min(runtime.GOMAXPROCS(0), maxReaders)),
		scans:   map[location]func() (content.Node, error){},
	}
}

// maxReaders is where more threads stop helping: they all share one table of descriptors.
const maxReaders = 16

// takeTurn runs work once few enough others are running. work must not wait for another turn.
func (s *Scanner) takeTurn(ctx context.Context, work func(*reader) error) error {
	s.turns <- struct{}{}
	defer func() { <-s.turns }()
	if err := ctx.Err(); err != nil {
		return err
	}
	r := reader{cancelled: ctx.Err, buffer: buffers.Get().(*[bufferBytes]byte)}
	defer buffers.Put(r.buffer)
	err := work(&r)
	s.bundle.Add(r.blobs...)
	return err
}

func (s *Scanner) inDirectory(ctx context.Context, at location, work func(fd int, r *reader) error) error {
	return s.takeTurn(ctx, func(r *reader) error {
		fd, err := at.open(unix.O_DIRECTORY)
		if err != nil {
			return err
		}
		defer closeRead(fd)
		return work(fd, r)
	})
}

// together runs tasks at once. It returns the error of the first in the list
// that fails, so that the same tree always gives the same message.
func together(tasks []func() error) error {
	if len(tasks) == 0 {
		return nil
	}
	errs := make([]error, len(tasks))
	var group sync.WaitGroup
	for i := 1; i < len(tasks); i++ {
		group.Go(func() { errs[i] = tasks[i]() })
	}
	errs[0] = tasks[0]()
	group.Wait()
	return cmp.Or(errs...)
}
