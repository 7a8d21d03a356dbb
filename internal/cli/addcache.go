//go:build linux && !portable

package cli

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/localcluster"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/wire"
)

func newAddCacheCommand(dir *string) *cobra.Command {
	var c console
	var joined bool
	var zone string
	command := &cobra.Command{
		Use:   "add-cache --dir D NAME [HOST:PORT]",
		Short: "Add a cache node to a running cluster",
		Long: `Write D/config/NAME.json, wait for a node to be started with it, and add that node to the
cluster. The command ends once the node has copied its share, or at once if another is down.

In a directory of 'quarry up' the address and the zone may be left out.
After an interruption, repeat the command.`,
		Example: `  quarry cluster add-cache --dir farm cache-4 c4:7401
  quarry node cache-4.json --dir /var/lib/quarry    # meanwhile, on c4`,
		Args: cobra.RangeArgs(1, 2),
		RunE: c.runWithClient(func(ctx context.Context, farm *client.Client, args []string) error {
			newcomer := cluster.Member{Name: args[0], Zone: zone}
			if len(args) > 1 {
				newcomer.Address = args[1]
			}
			if !joined {
				if err := checkDirectory(*dir); err != nil {
					return err
				}
				members, err := farm.Members(ctx)
				if err != nil {
					return err
				}
				if err := c.prepareCache(*dir, members, &newcomer); err != nil {
					return err
				}
			}
			role, err := c.change(ctx, farm, &wire.ChangeRequest{
				Action: wire.ChangeRequest_ACTION_ADD_CACHE, Name: newcomer.Name, Address: newcomer.Address, Zone: newcomer.Zone,
			})
			if err != nil {
				return err
			}
			c.printChange(changeJSON{newcomer.Name, role, "active"})
			return updateDirectory(ctx, farm, *dir)
		}),
	}
	c.addFlag(command)
	addZoneFlag(command, &zone)
	// Lists a node whose key never left its machine. Off, since a new node otherwise needs a file. Turn it on after
	// that node has joined with a token. The gain is unmeasured; see journal/credentials.md.
	command.Flags().BoolVar(&joined, "joined", false, "write no file: the node has one from 'quarry join'")
	return command
}

// prepareCache writes a new cache node's file, unless an earlier attempt did, and completes its address and zone.
func (c *console) prepareCache(dir string, members cluster.Members, newcomer *cluster.Member) error {
	identity := trust.Identity{Name: newcomer.Name, Role: trust.RoleCache}
	if err := identity.Validate(); err != nil {
		return usageErrorf("%w", err)
	}
	path := cluster.NodeFile(dir, newcomer.Name)
	known := members.Find(trust.RoleCache, newcomer.Name)
	written, err := cluster.ReadFile[cluster.NodeConfig](path)
	switch {
	case known != nil:
		newcomer.Address = cmp.Or(newcomer.Address, known.Address)
		return nil
	case err == nil:
		known = written.Find(trust.RoleCache, newcomer.Name)
		if known == nil || cmp.Or(newcomer.Address, known.Address) != known.Address ||
			cmp.Or(newcomer.Zone, known.Zone) != known.Zone {
			return usageErrorf("%s is for another node or address or zone: delete it, or choose another name", path)
		}
		newcomer.Address, newcomer.Zone = known.Address, known.Zone
	case !errors.Is(err, fs.ErrNotExist):
		return usageErrorf("%w", err)
	case newcomer.Address == "" && !localcluster.Holds(dir):
		return usageErrorf("HOST:PORT is missing")
	case newcomer.Address == "":
		reservation, err := cluster.Reserve("")
		if err != nil {
			return err
		}
		defer reservation.Release()
		newcomer.Address = reservation.Address()
	}
	if newcomer.Zone, err = newcomersZone(dir, newcomer.Zone, members.Caches); err != nil {
		return err
	}
	next, err := members.Next(func(m *cluster.Members) error { m.Caches = append(m.Caches, *newcomer); return nil })
	if err != nil {
		return usageErrorf("%w", err)
	}
	if written == nil {
		members.Caches = next.Caches // under the old revision, so that the ledger's next list replaces this one
		if err := writeMemberFile(dir, members, identity); err != nil {
			return err
		}
	}
	c.notef("Start the node, on %s: quarry node %s", newcomer.Address, path)
	return nil
}

func writeMemberFile(dir string, members cluster.Members, identity trust.Identity) error {
	config, err := issue(dir, identity, func(definition *cluster.Definition, identity trust.Identity) (*cluster.NodeConfig, error) {
		definition.Members = members
		return definition.Node(identity)
	})
	if err != nil {
		return err
	}
	if localcluster.Holds(dir) {
		config.Dir = filepath.Join("..", config.Dir) // where 'quarry up' will look for it
	}
	for _, peer := range members.Of(identity.Role) { // for the settings that concern the cluster, not a machine
		if file, err := cluster.ReadFile[cluster.NodeConfig](cluster.NodeFile(dir, peer.Name)); err == nil {
			config.Bucket, config.AuditShare, config.MaxBuilds = file.Bucket, file.AuditShare, file.MaxBuilds
			config.Cells = file.Cells
			config.RepairAfter, config.BatchRetention = file.RepairAfter, file.BatchRetention
			break
		}
	}
	path := cluster.NodeFile(dir, identity.Name)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return cluster.WriteFile(path, config)
}
