package datadir

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/beat"
	"github.com/quarrylabs/quarry/internal/membership/trust"
)

const watchInterval = 100 * time.Millisecond

// AwaitLoss returns an error once a running node's data have been deleted, moved or hidden by a mount, or nil when ctx
// ends. Writes to open files succeed after that, and keep nothing, so the node itself would not notice.
func AwaitLoss(ctx context.Context, dir string, role trust.Role) error {
	w := watch{dir: dir, layout: layouts[role], held: map[string]*os.File{}}
	defer w.close()
	for {
		if name := w.lost(); name != "" {
			return fmt.Errorf("%s was deleted or replaced while the node ran: start the node again, and it catches up", filepath.Join(dir, name))
		}
		select {
		case <-ctx.Done():
			return nil
		case <-beat.After(watchInterval):
		}
	}
}

type watch struct {
	dir string
	layout
	held      map[string]*os.File // open, so that no other file gets the inode's number
	hadLedger bool
	forks     int // before the ledger was last seen
}

// lost returns a name that is gone. Another error, such as a lack of descriptors, proves nothing.
func (w *watch) lost() string {
	for _, name := range w.lasting {
		path := filepath.Join(w.dir, name)
		if file := w.held[name]; file != nil {
			if isElsewhere(file, path) {
				return name
			}
		} else if file, err := os.OpenFile(path, unix.O_PATH, 0); err == nil { // closing any other kind would release the node's lock
			w.held[name] = file
		}
	}
	exists := func(name string) bool {
		_, err := os.Stat(filepath.Join(w.dir, name))
		return !errors.Is(err, fs.ErrNotExist)
	}
	if forks := w.countForks(); slices.ContainsFunc(slices.Repeat(w.ledger, 2), exists) { // twice, since the database may move meanwhile
		w.hadLedger, w.forks = true, forks
	} else if w.hadLedger && w.countForks() <= w.forks { // or else the node has given it up, and is making a new one
		return w.ledger[0]
	}
	return ""
}

// countForks returns how many ledgers of other histories the node keeps.
func (w *watch) countForks() int {
	if w.ledger == nil {
		return 0
	}
	found, _ := fs.Glob(os.DirFS(w.dir), "fork-*/"+w.ledger[0]) // it fails only for a bad pattern
	return len(found)
}

func isElsewhere(file *os.File, path string) bool {
	named, err := os.Stat(path)
	if err != nil {
		return errors.Is(err, fs.ErrNotExist)
	}
	held, err := file.Stat()
	return err == nil && !os.SameFile(held, named)
}

func (w *watch) close() {
	for _, file := range w.held {
		_ = file.Close() // nothing was written
	}
}
