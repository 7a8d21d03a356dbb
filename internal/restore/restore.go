// Package restore prepares the nodes of a new cluster, before their first start, to go on from a backup of another.
// It overwrites and deletes nothing that was there.
package restore

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	cachedisk "github.com/quarrylabs/quarry/internal/cache/disk"
	cachenode "github.com/quarrylabs/quarry/internal/cache/node"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/datadir"
	"github.com/quarrylabs/quarry/internal/ledger/backup"
	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/ledger/provenance"
	"github.com/quarrylabs/quarry/internal/ledger/witness"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
)

// A Refusal is the fault of the file or of a directory. Nothing has been changed.
type Refusal struct{ error }

func (r Refusal) Unwrap() error { return r.error }

// A Backup is a file that has been found whole.
type Backup struct {
	backup.Summary
	Digest content.Digest // of the file
	// Beginning, if set, is called when Into has refused nothing, before it changes anything.
	Beginning func() error
	path      string
}

// Open reads a backup to its end.
func Open(ctx context.Context, path string) (*Backup, error) {
	b := &Backup{path: path}
	err := b.read(ctx, func(file io.Reader) (err error) {
		hash := sha256.New()
		b.Summary, err = backup.Verify(io.TeeReader(file, hash))
		b.Digest = content.Digest(hash.Sum(nil))
		return err
	})
	if err != nil {
		return nil, Refusal{err}
	}
	return b, nil
}

func (b *Backup) read(ctx context.Context, use func(io.Reader) error) error {
	file, err := os.Open(b.path)
	if err != nil {
		return err
	}
	defer file.Close()
	defer context.AfterFunc(ctx, func() { _ = file.Close() })()
	if err := use(file); err != nil {
		return errors.Join(ctx.Err(), fmt.Errorf("%s: %w", b.path, err))
	}
	return nil
}

// A Node is a scheduler or a cache node of the new cluster.
type Node struct {
	Role trust.Role
	Dir  string
	// Cluster names the new cluster, if that exists yet.
	Cluster string
	// Bucket is whether a cache node is to keep its blobs in one.
	Bucket bool
}

// Into gives each scheduler the backup's ledger. A cache node may have the directory of one
// of the old cluster's: it keeps the content, and what it knew of that cluster is set aside.
func (b *Backup) Into(ctx context.Context, nodes []Node) error {
	for _, node := range nodes {
		if !node.Role.Serves() {
			return Refusal{fmt.Errorf("a %s has nothing to restore", node.Role)}
		}
		if b.Cluster != "" && node.Cluster == b.Cluster {
			return Refusal{errors.New("this node is of the cluster that made the backup, and a restore makes a new cluster: " +
				"use the files of a new 'quarry cluster init', or start a node that has lost its disk on an empty directory")}
		}
		lock, err := cluster.LockDir(node.Dir)
		if err != nil {
			return Refusal{err}
		}
		defer lock.Close()
		if err := datadir.Check(node.Dir, node.Role); err != nil {
			return Refusal{err}
		}
		if node.Role == trust.RoleCache && !node.Bucket {
			if err := cachenode.CheckHoldsBlobs(vfs.Default, node.Dir); err != nil {
				return Refusal{err}
			}
		}
		if node.Role == trust.RoleCache && node.Bucket && cachedisk.Exists(vfs.Default, node.Dir) {
			return Refusal{fmt.Errorf("%s holds blobs, which cannot move to a bucket: give this node an empty directory, "+
				"and keep that one until all that is pinned has been fetched from the old cluster", node.Dir)}
		}
		if node.Role == trust.RoleCache {
			if err := b.checkContent(node.Dir); err != nil {
				return Refusal{err}
			}
		}
		if exists, err := disk.Exists(vfs.Default, node.Dir); err != nil {
			return err
		} else if exists {
			return Refusal{fmt.Errorf("%s already holds a ledger, and a restore overwrites none: use an empty directory", node.Dir)}
		}
	}
	if b.Beginning != nil {
		if err := b.Beginning(); err != nil {
			return err
		}
	}
	for _, node := range nodes {
		err := datadir.Claim(node.Dir, node.Role, node.Cluster) // so that what a kill leaves is known to be Quarry's
		if err == nil && node.Role == trust.RoleCache {
			err = b.holdContent(node.Dir)
		}
		if err == nil {
			err = setAsideCluster(node.Dir)
		}
		if err == nil && node.Role == trust.RoleScheduler {
			err = b.read(ctx, func(file io.Reader) error { return backup.Restore(vfs.Default, node.Dir, file) })
		}
		if err == nil && node.Role == trust.RoleCache && !node.Bucket {
			err = cachedisk.OutdateMarks(vfs.Default, node.Dir)
		}
		if err != nil {
			return fmt.Errorf("restoring into %s: %w", node.Dir, err)
		}
	}
	return nil
}

// checkContent returns an error if a cache node's directory is known to have served only other clusters.
func (b *Backup) checkContent(dir string) error {
	last := filepath.Join(dir, witness.Dir)
	if b.Cluster == "" || len(provenance.Clusters(vfs.Default, last)) == 0 {
		return nil
	}
	clusters, err := clustersOf(dir)
	if err != nil || slices.Contains(clusters, b.Cluster) {
		return err
	}
	return fmt.Errorf("%s is not of the cluster that made %s, so its content would be collected: check both names. "+
		"If they do belong together, as across a change of key, move %s away and repeat this", dir, b.path, last)
}

func (b *Backup) holdContent(dir string) error {
	clusters, err := clustersOf(dir)
	if err != nil {
		return err
	}
	return cachenode.NoteRestore(vfs.Default, dir, append(clusters, b.Cluster))
}

// clustersOf returns those that a cache node's directory has served, or was restored from.
func clustersOf(dir string) ([]string, error) {
	clusters, err := cachenode.RestoredFrom(vfs.Default, dir)
	earlier, _ := fs.Glob(os.DirFS(dir), asidePrefix+"*") // it fails only for a bad pattern
	for _, name := range append(earlier, ".") {
		clusters = append(clusters, provenance.Clusters(vfs.Default, filepath.Join(dir, name, witness.Dir))...)
	}
	return clusters, err
}

const asidePrefix = "old-cluster-"

// ofCluster are the names in a node's directory that hold for one cluster only. A witness of the
// old log would vouch for entries that the new one lacks, and the old members and revoked names mean nothing now.
var ofCluster = []string{witness.Dir, provenance.File, cluster.RosterFile, rpc.RevocationsFile}

func setAsideCluster(dir string) (err error) {
	aside := ""
	for _, name := range ofCluster {
		if _, err := os.Lstat(filepath.Join(dir, name)); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if aside == "" {
			if aside, err = os.MkdirTemp(dir, asidePrefix); err != nil {
				return err
			}
		}
		if err := os.Rename(filepath.Join(dir, name), filepath.Join(aside, name)); err != nil {
			return err
		}
	}
	return disk.SyncDir(vfs.Default, dir)
}
