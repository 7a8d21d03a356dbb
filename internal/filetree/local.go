package filetree

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/recipe/seal"
)

// The methods here serve a client: they follow links and reach anywhere on the disk.
var _ seal.Files = (*Scanner)(nil)

// Locate returns a file's absolute path, with no link in it.
func (s *Scanner) Locate(_ context.Context, path string) (string, error) {
	if !filepath.IsAbs(path) {
		directory, err := os.Getwd()
		if err != nil {
			return "", err
		}
		path = directory + "/" + path // Join would cancel ".." against a link
	}
	name, err := filepath.EvalSymlinks(path)
	if err != nil {
		if cause, ok := errors.AsType[*fs.PathError](err); ok {
			err = cause.Err
		}
		return "", &seal.PathError{Err: suggest(path, err)}
	}
	return name, nil
}

// Read returns the bytes of a recipe file.
func (s *Scanner) Read(_ context.Context, name string) ([]byte, error) {
	at := location{path: name}
	data, err := readRecipe(at)
	if err != nil {
		return nil, blame(0, explain(at, err))
	}
	return data, nil
}

func readRecipe(at location) ([]byte, error) {
	fd, err := at.open(0)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(fd), at.path)
	defer func() { _ = file.Close() }()
	var stat unix.Stat_t
	switch err := unix.Fstat(fd, &stat); {
	case err != nil:
		return nil, err
	case stat.Mode&unix.S_IFMT != unix.S_IFREG:
		return nil, &seal.PathError{Err: errors.New("a recipe must be a regular file")}
	case stat.Size > recipe.MaxBytes:
		return nil, &seal.PathError{Err: seal.ErrFileTooLarge}
	}
	data := make([]byte, stat.Size)
	n, err := io.ReadFull(file, data)
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, err
	}
	return data, checkUnchanged(fd, &stat, int64(n))
}

// Resolve returns the file or directory at each path.
func (s *Scanner) Resolve(ctx context.Context, paths []string) ([]content.Node, error) {
	nodes := make([]content.Node, len(paths))
	var tasks []func() error
	for first := 0; first < len(paths); first += filesPerTurn {
		tasks = append(tasks, func() error {
			return s.resolveBatch(ctx, paths[:min(first+filesPerTurn, len(paths))], nodes, first)
		})
	}
	err := together(tasks)
	if fault, ok := errors.AsType[*seal.PathError](err); ok && isAbsent(fault.Err) {
		fault.Err = suggest(paths[fault.Index], fault.Err)
	}
	if err != nil {
		return nil, err
	}
	return nodes, nil
}

// resolveBatch fills in the nodes of paths[first:].
func (s *Scanner) resolveBatch(ctx context.Context, paths []string, nodes []content.Node, first int) error {
	var directories []func() error
	fileErr := s.takeTurn(ctx, func(r *reader) error {
		for i := first; i < len(paths); i++ {
			at := location{path: paths[i]}
			fd, err := at.open(0)
			if isAbsent(err) {
				return &seal.PathError{Index: i, Err: err}
			}
			if err == nil {
				nodes[i], err = r.consume(fd, at)
			}
			if err != nil {
				return blame(i, explain(at, err))
			}
			if nodes[i].Kind == content.KindDirectory {
				directories = append(directories, func() (err error) {
					nodes[i], err = s.resolveDirectory(ctx, paths[i])
					return blame(i, err)
				})
			}
		}
		return nil
	})
	return cmp.Or(together(directories), fileErr)
}

// resolveDirectory scans a directory under its one true name, so that all routes to it share the scan.
func (s *Scanner) resolveDirectory(ctx context.Context, path string) (content.Node, error) {
	var name string
	err := s.takeTurn(ctx, func(*reader) (err error) {
		name, err = s.Locate(ctx, path)
		return err
	})
	if _, vanished := errors.AsType[*seal.PathError](err); vanished {
		err = &content.ChangedError{Origin: path}
	}
	if err != nil {
		return content.Node{}, err
	}
	return s.directory(ctx, location{path: name})
}

// blame makes unusable content the fault of the recipe that names it.
func blame(index int, err error) error {
	if _, unusable := errors.AsType[*UnusableError](err); unusable {
		return &seal.PathError{Index: index, Err: err}
	}
	return err
}

// suggest adds the nearest name beside a missing path to its error.
func suggest(path string, err error) error {
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	directory, name := filepath.Split(path)
	members, _ := os.ReadDir(directory) // without them there is only no suggestion
	names := make([]string, len(members))
	for i, member := range members {
		if names[i] = member.Name(); names[i] == name {
			return fmt.Errorf("it is a link that leads nowhere: %w", err)
		}
	}
	return fmt.Errorf("%w%s", err, recipe.Suggest(name, names))
}
