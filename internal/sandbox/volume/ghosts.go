package volume

// An overlay holds a file by the first of its names that it met, and has FUSE confirm that one whenever any is used.
// Once it is removed, the others give ESTALE. The question is a lookup like any other, so no answer suits both.

import (
	"errors"

	"golang.org/x/sys/unix"
)

// ErrOverlaid ends an Overlaid Volume that has met a call which it can answer only with no overlay above it.
var ErrOverlaid = errors.New("a file has lost one of its names, and an overlay might deny the others")

// haunt follows the removal of a name. An overlay's whiteouts are links too, but it holds none.
func (dir *node) haunt(name string, n *node) {
	if n.Nlink == 0 || n.IsDir() || n.Mode&unix.S_IFMT == unix.S_IFCHR {
		return
	}
	if dir.ghosts == nil {
		dir.ghosts = map[string]*node{}
	}
	dir.ghosts[name] = n
}

// refuseGhost precedes a lookup.
func (f *files) refuseGhost(dir *node, name string) {
	if n := dir.ghosts[name]; n != nil && n.Nlink > 0 && f.Overlaid {
		endOn(ErrOverlaid)
	}
	delete(dir.ghosts, name)
}
