package filetree

import (
	"context"
	"os"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
)

// removeAll removes a tree. A pool first unlinks what it can, in parallel.
// RemoveAll then takes the directories and the rest, and reports any failure.
func removeAll(root *os.Root, name string) error {
	if top, err := root.Open("."); err == nil {
		runJobs(context.Background(), nil, []job{unlinkFiles(int(top.Fd()), location{name})})
		_ = top.Close()
	}
	return root.RemoveAll(name)
}

func unlinkFiles(top int, at location) job {
	return func(r *reader) {
		fd, err := unix.Openat2(top, at.path, &unix.OpenHow{
			Flags:   unix.O_RDONLY | unix.O_DIRECTORY | unix.O_CLOEXEC,
			Resolve: unix.RESOLVE_BENEATH | unix.RESOLVE_NO_SYMLINKS,
		})
		if err != nil {
			return
		}
		defer closeRead(fd)
		entries, _ := r.list(fd, at, &Options{})
		for _, entry := range entries {
			if entry.Kind == content.KindDirectory {
				r.pool.add(unlinkFiles(top, at.child(entry.Name)))
			} else {
				_ = unix.Unlinkat(fd, entry.Name, 0)
			}
		}
	}
}
