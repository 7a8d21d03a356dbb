package filetree

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"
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
	if name != filepath.Clean(path) {
		s.checkouts.NoteSpelling(path)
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
	// Most of the time goes to faulting in fresh memory, which several threads can do at once.
	const pieceBytes = 2 << 20
	data := make([]byte, stat.Size)
	var pieces errgroup.Group
	pieces.SetLimit(maxReaders)
	for offset := 0; offset < len(data); offset += pieceBytes {
		pieces.Go(func() error {
			_, err := file.ReadAt(data[offset:min(offset+pieceBytes, len(data))], int64(offset))
			return err
		})
	}
	if err := pieces.Wait(); errors.Is(err, io.EOF) {
		return nil, errChanged
	} else if err != nil {
		return nil, err
	}
	return data, checkUnchanged(fd, &stat, stat.Size)
}

// Resolve returns the file or directory at each path.
func (s *Scanner) Resolve(ctx context.Context, paths []string) (_ []content.Node, err error) {
	res := &resolution{Scanner: s, paths: paths, nodes: make([]content.Node, len(paths))}
	var jobs []job
	for first := 0; first < len(paths); first += filesPerJob {
		jobs = append(jobs, func(r *reader) { res.parts.report(res.batch(r, first)) })
	}
	res.parts = join{left: len(jobs), then: func(first error) { err = first }}
	for len(jobs) > 0 {
		runJobs(ctx, s.options.Stats, jobs)
		s.gather()
		var unanswered error
		if jobs, unanswered = s.askGit(ctx); unanswered != nil {
			return nil, fmt.Errorf("nothing is uploaded, since what git ignores must be left out: %w", unanswered)
		}
	}
	if fault, ok := errors.AsType[*seal.PathError](err); ok && isAbsent(fault.Err) {
		fault.Err = suggest(paths[fault.Index], fault.Err)
	}
	if err != nil {
		return nil, err
	}
	return res.nodes, nil
}

// A resolution is one call of Resolve.
type resolution struct {
	*Scanner
	paths []string
	nodes []content.Node
	parts join // ranked by index into paths
}

// batch resolves one job's paths. With an error it returns the index of that path.
func (res *resolution) batch(r *reader, first int) (int, error) {
	if err := r.pool.ctx.Err(); err != nil {
		return first, err
	}
	end := min(first+filesPerJob, len(res.paths))
	files := make([]content.Entry, 0, end-first)
	for i := first; i < end; i++ {
		path := res.paths[i]
		var err error
		var known bool
		if res.nodes[i], _, known = r.pool.stats.recall(unix.AT_FDCWD, path, 0); !known {
			var fd int
			if fd, err = r.open(unix.AT_FDCWD, path, 0); isAbsent(err) {
				return i, &seal.PathError{Index: i, Err: err}
			} else if err == nil {
				res.nodes[i], _, err = r.consume(fd)
			}
		}
		switch {
		case err != nil:
			return i, blame(i, explain(location{path}, err))
		case res.nodes[i].Kind == content.KindFile:
			files = append(files, content.Entry{Name: path, Node: res.nodes[i]})
		default:
			if err := res.beginDirectory(r.pool, i); err != nil {
				return i, err
			}
		}
	}
	res.files.add("", files)
	return 0, nil
}

// beginDirectory scans a directory under its one true name, so that all routes to it share the scan.
func (res *resolution) beginDirectory(c *pool, i int) error {
	name, err := res.Locate(c.ctx, res.paths[i])
	if _, vanished := errors.AsType[*seal.PathError](err); vanished {
		err = &content.ChangedError{Origin: res.paths[i]}
	}
	if err != nil {
		return err
	}
	res.parts.expect(1)
	res.named(c, location{name}, func(node content.Node, err error) {
		res.nodes[i] = node
		res.parts.report(i, blame(i, err))
	})
	return nil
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
