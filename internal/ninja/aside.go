package ninja

// A file that may be the user's is never removed, only moved aside. A link beside it says where it belongs, in case the build is killed.

import (
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/state"
)

const originSuffix = ".origin"

func (p *Project) workDir() string { return path.Join(p.runner.Dir, state.Dir, "work") }

func (b *build) temporaryDir() string { return path.Join(b.workDir(), strconv.Itoa(os.Getpid())) }

// temporaryName returns an unused path on the build directory's disk.
func (b *build) temporaryName() string {
	if b.temporaries++; b.temporaries == 1 {
		_ = os.MkdirAll(b.temporaryDir(), 0o777) // its use will fail
	}
	return b.temporaryDir() + "/" + strconv.Itoa(b.temporaries)
}

func (b *build) moveAside(id disk.ID, aside string) bool {
	defer b.files.Rescan()
	return os.Symlink(b.relative(b.files.Path(id)), aside+originSuffix) == nil && os.Rename(b.files.Path(id), aside) == nil
}

// putBack moves all that has found no successor to where it was.
func putBack(aside, origin string) {
	if now := disk.StatOf(origin); !now.Exists() && disk.StatOf(aside).Exists() {
		_ = os.MkdirAll(path.Dir(origin), 0o777)
		_ = os.Rename(aside, origin) // an edge has put a file in its directory's place
	} else if now.IsDir() && disk.StatOf(aside).IsDir() {
		names, _ := disk.ReadNames(aside) // it was read before it was moved
		for _, name := range names {
			putBack(aside+"/"+name, origin+"/"+name)
		}
	}
}

// putAllBack undoes the moves of a build that was killed, or that ended for a regeneration.
func (p *Project) putAllBack() {
	links, _ := fs.Glob(os.DirFS(p.workDir()), "*/*"+originSuffix) // the pattern is valid
	for _, link := range links {
		link = path.Join(p.workDir(), link)
		if origin, err := os.Readlink(link); err == nil {
			putBack(strings.TrimSuffix(link, originSuffix), p.runner.Path(origin))
		}
	}
	_ = os.RemoveAll(p.workDir()) // it only takes room
}

// unhide puts back what is chosen of the files that were hidden from edges.
func (b *build) unhide(chosen func(disk.ID) bool) {
	for id, aside := range b.aside {
		if chosen(id) {
			delete(b.aside, id)
			putBack(aside, b.files.Path(id))
			_ = os.Remove(aside + originSuffix)
			b.files.Rescan()
		}
	}
}

// unhideFor puts back a task's own files, and their directories.
func (b *build) unhideFor(t *task) {
	b.unhide(func(id disk.ID) bool {
		return slices.Contains(b.makersOf(id), t) || slices.ContainsFunc(t.outputs, func(output disk.ID) bool { return b.files.Within(output, id) })
	})
}
