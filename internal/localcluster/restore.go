package localcluster

import (
	"context"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/cache/disk"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/restore"
	"github.com/quarrylabs/quarry/internal/membership/trust"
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
	if backup == nil {
		return nil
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
	return backup.Into(ctx, nodes)
}
