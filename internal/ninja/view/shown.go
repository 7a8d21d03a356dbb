package view

// A FIFO can be read through a read-only mount, and its bytes are then gone. In an overlay it is a FIFO of the view's
// own, and a socket leads nowhere. So a command may read only what is in an overlay.
//
// To cover the whole machine would touch every mount, dead or alive. A view has the trees that most commands need, and
// a command that has met a file in another is tried again with that one too.

import (
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/local"
	"github.com/quarrylabs/quarry/internal/step"
)

var (
	usualTrees = []string{"/etc", "/opt", "/nix/store", "/bin", "/lib", "/lib64", "/usr/bin", "/usr/lib", "/usr/share"}
	// kernelTrees have no FIFOs.
	kernelTrees = []string{"/proc", "/sys"}
)

// learnt has the further trees that the commands of this process have needed.
var learnt struct {
	sync.Mutex
	trees []string
}

func withinAny(at string, trees []string) bool {
	return slices.ContainsFunc(trees, func(tree string) bool { return step.Within(at, tree) })
}

// show chooses the trees that the command may read and not change.
func (l *layers) show(mounts []*procfs.MountInfo) {
	learnt.Lock()
	wanted := slices.Concat(usualTrees, learnt.trees)
	learnt.Unlock()
	l.mounts = mounts
	for _, at := range wanted {
		if at, err := filepath.EvalSymlinks(at); err == nil {
			if tree := l.treeOf(at); tree != "" && !slices.Contains(l.Shown, tree) {
				l.Shown = append(l.Shown, tree)
			}
		}
	}
}

// treeOf returns the largest tree around a path that has no mount and no root below, which may be a single file.
// It returns "" if there is none, or none is needed.
func (l *layers) treeOf(at string) (tree string) {
	if l.rootOf(at) >= 0 || withinAny(at, kernelTrees) {
		return ""
	}
	for name := range strings.SplitSeq(at[1:], "/") {
		tree += "/" + name
		holdsRoot := slices.ContainsFunc(l.Roots, func(root string) bool { return step.Within(root, tree) })
		if !holdsRoot && !hasMountBelow(tree, l.mounts) {
			return tree
		}
	}
	return ""
}

// learn reports whether a command has met files outside the view's trees, which the next view will have.
func (l *layers) learn(seen *local.Observation) bool {
	var trees []string
	for _, at := range slices.Sorted(maps.Keys(seen.Files)) {
		if seen.Files[at].First.IsRegular() && !withinAny(at, l.Shown) && !withinAny(at, trees) {
			if tree := l.treeOf(at); tree != "" {
				trees = append(trees, tree)
			}
		}
	}
	learnt.Lock()
	defer learnt.Unlock()
	learnt.trees = append(learnt.trees, trees...)
	return trees != nil
}

// needsNoOverlay is true of a single file, and on a file system that takes no overlay and has no FIFOs.
func needsNoOverlay(tree string) bool {
	var system unix.Statfs_t
	return disk.StatOf(tree).IsRegular() || unix.Statfs(tree, &system) == nil &&
		(system.Type == unix.MSDOS_SUPER_MAGIC || system.Type == unix.EXFAT_SUPER_MAGIC)
}
