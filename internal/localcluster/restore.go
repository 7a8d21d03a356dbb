package localcluster

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/cache/disk"
	ledgerdisk "github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/restore"
)

// openBackup makes sure, before anything is created, that a restore can be made. It returns nil for no path.
func (l layout) openBackup(ctx context.Context, path string) (backup *restore.Backup, err error) {
	if path == "" {
		return backup, nil
	}
	if _, err := os.Lstat(l.definition()); err == nil {
		return nil, usageErrorf("%s holds a cluster, and a restore overwrites none: leave --restore out to resume it, or use another directory", string(l))
	}
	return restore.Open(ctx, path)
}

// restore comes before the cluster is founded, so that one which is only partly restored does not count as made.
func (l layout) restore(ctx context.Context, backup *restore.Backup, options Options) error {
	interrupted, err := l.checkInterruptedRestore(backup)
	if backup == nil || err != nil {
		return err
	}
	shape, _, err := loadShape(l.shape(), options, nil)
	if err != nil {
		return err
	}
	onBucket := shape.Bucket != cluster.Bucket{}
	var nodes []restore.Node
	for role, count := range map[trust.Role]int{trust.RoleScheduler: shape.Schedulers, trust.RoleCache: shape.Caches} {
		for i := range count {
			nodes = append(nodes, restore.Node{Role: role, Dir: l.data(cluster.NodeName(role, i)), Bucket: onBucket})
		}
	}
	entries, _ := os.ReadDir(l.data("")) // checkNoNodeRuns has reported any error
	for _, entry := range entries {
		dir := l.data(entry.Name())
		if disk.Exists(vfs.Default, dir) && !slices.Contains(nodes, restore.Node{Role: trust.RoleCache, Dir: dir, Bucket: onBucket}) {
			return usageErrorf("%s holds content, and none of the %d cache nodes would get it: name such directories cache-1, cache-2 and so on, "+
				"and give their number with --caches", dir, shape.Caches)
		}
	}
	nodes = slices.DeleteFunc(nodes, func(node restore.Node) bool {
		done, _ := ledgerdisk.Exists(vfs.Default, node.Dir) // Into reports any error
		return interrupted && done && node.Role == trust.RoleScheduler
	})
	backup.Beginning = func() error {
		return cluster.WriteFile(l.path(restoringFile), restoring{cluster.Version, backup.Digest.String()})
	}
	return backup.Into(ctx, nodes)
}

// restoringFile is there from the first change that a restore makes until the cluster is founded.
const restoringFile = "restoring.json"

type restoring struct {
	Version int    `json:"version"`
	Backup  string `json:"backup"` // its digest
}

// checkInterruptedRestore lets only the same backup finish a restore. backup may be nil.
func (l layout) checkInterruptedRestore(backup *restore.Backup) (interrupted bool, err error) {
	if _, err := os.Lstat(l.definition()); err == nil {
		return false, nil
	}
	switch begun, err := cluster.ReadFile[restoring](l.path(restoringFile)); {
	case errors.Is(err, fs.ErrNotExist):
		return false, nil
	case err != nil:
		return false, UsageError{err}
	case backup == nil || begun.Backup != backup.Digest.String():
		return true, usageErrorf("a restore into %s was interrupted: repeat it with --restore and the same backup (%s), or use another directory", string(l), begun.Backup)
	}
	return true, nil
}

// endRestore follows the founding. A file of that name that is not Quarry's stays.
func (l layout) endRestore() {
	if _, err := cluster.ReadFile[restoring](l.path(restoringFile)); err == nil {
		_ = os.Remove(l.path(restoringFile)) // it means nothing once there is a definition
	}
}
