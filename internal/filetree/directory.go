package filetree

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
)

// filesPerTurn is small enough to spread one large directory over all readers.
const filesPerTurn = 64

// directory scans a directory, or waits for the scan that another has begun.
// No descriptor stays open while it waits, so depth costs none.
func (s *Scanner) directory(ctx context.Context, at location) (content.Node, error) {
	s.mu.Lock()
	scan := s.scans[at]
	if scan == nil {
		scan = sync.OnceValues(func() (content.Node, error) {
			node, err := s.scanDirectory(ctx, at)
			return node, explain(at, err)
		})
		s.scans[at] = scan
	}
	s.mu.Unlock()
	return scan()
}

func (s *Scanner) scanDirectory(ctx context.Context, at location) (content.Node, error) {
	var leaves, subdirectories []content.Entry
	err := s.takeTurn(ctx, func(*reader) (err error) {
		leaves, subdirectories, err = s.list(at)
		return err
	})
	if err != nil {
		return content.Node{}, err
	}

	var tasks []func() error
	for batch := range slices.Chunk(leaves, filesPerTurn) {
		tasks = append(tasks, func() error {
			return s.inDirectory(ctx, at, func(fd int, r *reader) error { return r.readMembers(fd, at, batch) })
		})
	}
	for i := range subdirectories {
		tasks = append(tasks, func() (err error) {
			subdirectories[i].Node, err = s.directory(ctx, at.child(subdirectories[i].Name))
			return err
		})
	}
	if err := together(tasks); err != nil {
		return content.Node{}, err
	}

	directory := content.NewDirectory(append(leaves, subdirectories...))
	if directory.Size > content.MaxDirectoryBytes {
		return content.Node{}, fmt.Errorf("%w: a directory may hold about a million entries", ErrTooLarge)
	}
	s.bundle.Add(directory.Blob())
	return directory.Node(), nil
}

// list returns the names and kinds of a directory's members. leaves has room for all of them.
func (s *Scanner) list(at location) (leaves, subdirectories []content.Entry, err error) {
	fd, err := at.open(unix.O_DIRECTORY)
	if err != nil {
		return nil, nil, err
	}
	file := os.NewFile(uintptr(fd), at.path)
	defer func() { _ = file.Close() }()
	members, err := file.ReadDir(-1)
	if err != nil {
		return nil, nil, err
	}
	leaves = make([]content.Entry, 0, len(members))
	for _, member := range members {
		entry := content.Entry{Name: member.Name()}
		if s.options.SkipGit && entry.Name == ".git" {
			continue
		}
		switch member.Type() {
		case 0:
			entry.Kind = content.KindFile
			leaves = append(leaves, entry)
		case fs.ModeSymlink:
			entry.Kind = content.KindLink
			leaves = append(leaves, entry)
		case fs.ModeDir:
			subdirectories = append(subdirectories, entry)
		default:
			return nil, nil, explain(at.child(entry.Name), errSpecial)
		}
	}
	return leaves, subdirectories, nil
}
