package shortage

import (
	"io/fs"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// openSettings is /proc/sys. It keeps each file open that it has read, since opening one costs ten times as much.
type openSettings struct {
	fs.FS
	dir   string
	files sync.Map // by name
}

var machineSettings = newOpenSettings("/proc/sys")

func newOpenSettings(dir string) *openSettings { return &openSettings{FS: os.DirFS(dir), dir: dir} }

// ReadFile implements fs.ReadFileFS, for files of one short line.
func (s *openSettings) ReadFile(name string) ([]byte, error) {
	file, known := s.files.Load(name)
	if !known {
		opened, err := os.Open(s.dir + "/" + name)
		if err != nil {
			return nil, err
		}
		file, _ = s.files.LoadOrStore(name, opened) // the collector closes a second one
	}
	text := make([]byte, 128)
	length, err := unix.Pread(int(file.(*os.File).Fd()), text, 0)
	return text[:max(length, 0)], err
}
