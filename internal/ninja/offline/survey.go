package offline

// This file looks at a step's files without making its result depend on them. That is sound since only what a command
// has changed is ever noted, and the builder has seen the command look at that.

import (
	"errors"
	"io"
	"io/fs"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
)

// A sight is an entry of a directory. Asking about each source would take long, so info may be nil.
type sight struct {
	kind fs.FileMode
	info fs.FileInfo
}

type survey map[Path]sight

func everything(Path) bool { return true }

// takeSurvey lists some trees, and asks about all but the plain files that are not wanted.
func takeSurvey(roots []string, wanted func(Path) bool) (survey, error) {
	s := survey{}
	for _, root := range roots {
		if err := s.add(Path(root), wanted); err != nil {
			return nil, err
		}
	}
	return s, nil
}

func (s survey) add(path Path, wanted func(Path) bool) error {
	info, err := peek(path)
	if err != nil {
		return err
	}
	if s[path] = (sight{info.Mode().Type(), info}); !info.IsDir() {
		return nil
	}
	entries, err := tracer.ListUnseen(string(path))
	for name, kind := range entries {
		if below := path + "/" + Path(name); below == spareDir {
			continue
		} else if kind == unix.DT_REG && !wanted(below) {
			s[below] = sight{}
		} else if err := s.add(below, wanted); err != nil {
			return err
		}
	}
	return err
}

// peek is Lstat for a path that passes through no link.
func peek(path Path) (fs.FileInfo, error) {
	file, err := tracer.OpenUnseen(string(path), unix.O_PATH)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	return info, errors.Join(err, file.Close())
}

func readUnseen(path Path) ([]byte, error) {
	file, err := tracer.OpenUnseen(string(path), unix.O_RDONLY)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	return data, errors.Join(err, file.Close())
}
