//go:build linux && !portable

package cli

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/filetree"
	"github.com/quarrylabs/quarry/internal/ledger/backup"
	"github.com/quarrylabs/quarry/internal/ledger/provenance"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/restore"
)

func newBackupCommand() *cobra.Command {
	var c console
	command := &cobra.Command{
		Use:   "backup FILE",
		Short: "Copy a running cluster's ledger into a new file",
		Long: `Copy a running cluster's ledger into a new file. It needs an admin's QUARRY_CONFIG.

The file has the builds, the trace, the conflicts and the quarantines as of one moment. It has
no content and no credential. It appears only once it is whole, checked and on disk.`,
		Example: `  quarry cluster backup "ledger-$(date +%F).backup"`,
		Args:    exactly("FILE"),
		RunE: c.runWithClient(func(ctx context.Context, farm *client.Client, args []string) error {
			summary, err := writeBackup(ctx, farm, args[0])
			if err == nil {
				c.printBackup(args[0], summary)
			}
			return err
		}),
	}
	c.addFlag(command)
	return command
}

func writeBackup(ctx context.Context, farm *client.Client, path string) (summary backup.Summary, err error) {
	if _, err := os.Lstat(path); err == nil {
		return summary, usageErrorf("%s already exists, and a backup overwrites nothing", path)
	}
	if err := unix.Access(filepath.Dir(path), unix.W_OK); err != nil {
		return summary, usageErrorf("cannot write %s: %w", path, err)
	}
	err = filetree.CreateFile(path, 0o600, func(file *os.File) error {
		err := farm.Backup(ctx, func() (io.Writer, error) { return io.NewOffsetWriter(file, 0), file.Truncate(0) })
		if err == nil {
			summary, err = backup.Verify(file)
		}
		return err
	})
	return summary, err
}

func newRestoreCommand() *cobra.Command {
	var c console
	var data string
	command := &cobra.Command{
		Use:   "restore FILE [CONFIG...]",
		Short: "Prepare the nodes of a new cluster to go on from a backup",
		Long: `Prepare the nodes of a new cluster, before any of them first starts, to go on from a backup.

Run it with the same FILE for every scheduler's CONFIG, on that scheduler's machine. Its directory
must hold no ledger, and the cluster must not be the one that made FILE.
Run it too for each cache node that takes over an old one's directory: the
content stays, and what the node knew of the old cluster is set aside.

With no CONFIG it only checks the file. 'quarry up --restore FILE' restores into a local cluster.`,
		Example: `  quarry cluster restore ledger.backup
  quarry cluster restore ledger.backup scheduler-1.json --data /var/lib/quarry`,
		Args: func(command *cobra.Command, args []string) error {
			switch {
			case len(args) == 0:
				return errors.New("FILE is missing")
			case command.Flags().Changed("dir"):
				return errors.New("name the nodes' files in place of --dir; --data gives a node's data directory")
			case data != "" && len(args) != 2:
				return errors.New("--data goes with one CONFIG")
			}
			return nil
		},
		RunE: c.run(func(command *cobra.Command, args []string) error {
			var nodes []restore.Node
			for _, path := range args[1:] {
				config, err := cluster.LoadNodeConfig(path)
				if err != nil {
					return usageErrorf("%w", err)
				}
				if err := checkSameUser(path, cmp.Or(data, config.Dir)); err != nil {
					return err
				}
				if config.Role == trust.RoleScheduler && config.Revision > 0 {
					return usageErrorf("%s has the members of a cluster that has already run, and a restore makes a new cluster: "+
						"write its files with 'cluster init', with --schedulers and --caches in place of --members", path)
				}
				if data != "" && config.Role == trust.RoleCache && config.Bucket == (cluster.Bucket{}) {
					if _, err := os.Stat(data); err != nil {
						return usageErrorf("--data names an old cache node's directory, and an empty node needs no restore: %w", err)
					}
				}
				nodes = append(nodes, restore.Node{
					Role: config.Role, Dir: cmp.Or(data, config.Dir), Cluster: provenance.ClusterOf(config.Credential), Bucket: config.Bucket != cluster.Bucket{},
				})
			}
			file, err := restore.Open(command.Context(), args[0])
			if err == nil {
				err = file.Into(command.Context(), nodes)
			}
			if err == nil {
				c.printBackup(args[0], file.Summary)
			}
			return err
		}),
	}
	c.addFlag(command)
	command.Flags().StringVar(&data, "data", "", "the node's data `directory`, in place of its file's")
	return command
}

// checkSameUser keeps root from restoring for a node that runs as another user: the owner of its directory, or else of its file.
func checkSameUser(file, dir string) error {
	if _, err := os.Stat(dir); err == nil {
		file = dir
	}
	if owner, other := cluster.OtherOwner(file); other {
		return usageErrorf("%s belongs to user %d, whose node could not open what root restores: run this as that user", file, owner)
	}
	return nil
}

type backupJSON struct {
	Builds      int64 `json:"builds"`
	Entries     int64 `json:"entries"`
	Conflicts   int64 `json:"conflicts"`
	Quarantines int64 `json:"quarantines"`
}

func (c *console) printBackup(path string, s backup.Summary) {
	if c.json {
		c.printJSON(backupJSON{s.Builds, s.Entries, s.Conflicts, s.Quarantines})
	} else {
		c.printRow(path, count(s.Builds, "build"), countEntries(s.Entries), count(s.Conflicts, "conflict"), count(s.Quarantines, "quarantine"))
	}
}
