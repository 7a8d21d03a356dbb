//go:build linux && !portable

package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/localcluster"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
)

const clusterInitExample = `  quarry cluster init --dir farm --builders 20 \
      --schedulers s1:7400,s2:7400,s3:7400 --caches c1:7401,c2:7401,c3:7401`

func newClusterCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "cluster",
		Short: "Found a cluster on many machines, and run it",
		Long: `Found a cluster on many machines, change its nodes, and manage its credentials and its ledger.

Each node and each user gets one file, with the cluster's addresses and a credential.
Newcomers get theirs with a token, or from the cluster's directory.`,
		Example: clusterInitExample + `
  quarry cluster add-user --dir farm ada`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	dir := command.PersistentFlags().String("dir", ".", "the cluster's `directory`, which holds "+cluster.AuthorityFile)
	command.AddCommand(newClusterInitCommand(dir), newAddBuilderCommand(dir), newAddUserCommand(dir))
	command.AddCommand(newChangeCommands(dir)...)
	command.AddCommand(newAddGatewayCommand(dir), newAddCacheCommand(dir), newSetZoneCommand(dir))
	command.AddCommand(newCellsCommand(), newFetchFromCommand(), newNameDashboardCommand())
	command.AddCommand(newTokenCommand(), newRevokeCommand(dir), newRevokedCommand(dir))
	command.AddCommand(newQuarantineCommand(), newQuarantinesCommand(), newBackupCommand(), newRestoreCommand(), newOverruleCommand())
	command.AddCommand(newAddSchedulerCommand(dir), newRemoveSchedulerCommand(dir), newMembersCommand(), newUpdateFilesCommand(dir))
	return command
}

func newClusterInitCommand(dir *string) *cobra.Command {
	var schedulers, caches, zoneList []string
	var builders uint16
	lifetime := trust.DefaultLifetime
	var offline bool
	var listed string
	var readCells func() (*int, error)
	command := &cobra.Command{
		Use:   "init --dir D --schedulers HOST:PORT,... --caches HOST:PORT,...",
		Short: "Found a cluster",
		Long: `Found a cluster: write its authority, D/config/NAME.json for each node, and
D/client.json for an admin.

Copy each node's file to its machine and run 'quarry node FILE' there. Once all are
up, any command that is run with D/client.json, such as 'quarry status', spends
D/permit.json, and the cluster begins. A copy of D cannot do that.

To bear the loss of a rack or a zone, name three: write an address as HOST:PORT=ZONE, or have
--zones deal each role's nodes into them in turn.

Keep D/authority.json and the schedulers' files secret: they can issue any credential.`,
		Example: clusterInitExample,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			zones, err := parseZones(zoneList)
			if err != nil {
				return usageErrorf("--zones: %w", err)
			}
			cells, err := readCells()
			if err != nil {
				return err
			}
			var members cluster.Members
			if listed != "" {
				members, err = cluster.ReadMembers(listed)
			} else {
				members, err = foundingMembers(schedulers, caches, zones)
			}
			if err != nil {
				return usageErrorf("%w", err)
			}
			definition, err := cluster.NewDefinition(members)
			if err != nil {
				return usageErrorf("%w", err)
			}
			if definition.SchedulersSign = !offline; !offline {
				definition.Authority.Lifetime = lifetime.String()
			}
			if err := definition.Authority.Validate(); err != nil {
				return usageErrorf("--lifetime: %w", err)
			}
			if err := writeNewConfig(command, filepath.Join(*dir, cluster.AuthorityFile), definition); err != nil {
				return err
			}
			for i, node := range definition.Nodes(int(builders)) {
				config, err := definition.Node(node)
				if err != nil {
					return err
				}
				if node.Role == trust.RoleBuilder {
					config.Zone = cluster.ZoneInTurn(zones, i-len(schedulers)-len(caches))
				} else if node.Role == trust.RoleScheduler && cells != nil {
					config.Cells = *cells
				}
				if err := writeNewConfig(command, cluster.NodeFile(*dir, node.Name), config); err != nil {
					return err
				}
			}
			admin, err := definition.Client(localcluster.Operator())
			if err != nil {
				return err
			}
			if err := writeNewConfig(command, filepath.Join(*dir, cluster.ClientFile), admin); err != nil {
				return err
			}
			permit, path := definition.FoundingPermit(), filepath.Join(*dir, cluster.PermitFile)
			if listed != "" {
				permit.Kind = cluster.PermitRekey
			}
			if err := writeNewConfig(command, path, permit); err != nil {
				return err
			}
			if err := permit.Pin(path); err != nil {
				return err
			}
			members.Spread = true // as it will be, moments after the start
			command.PrintErrln(members.Bearing().Text)
			return nil
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&schedulers, "schedulers", nil, "the schedulers' `addresses`: 3 or 5 survive a loss")
	flags.StringSliceVar(&caches, "caches", nil, "the cache nodes' `addresses`: 3 or more survive a loss")
	flags.StringSliceVar(&zoneList, "zones", nil,
		"the zones' `names`, or how many there are: 3 or more survive the loss of one")
	flags.Uint16Var(&builders, "builders", localcluster.DefaultBuilders, "the `number` of builders' files")
	readCells = addCellsFlag(command)
	flags.Var((*durationValue)(&lifetime), "lifetime", "how long a credential lasts if it is not renewed")
	// A stolen scheduler's file can then sign no credential. Off, since tokens and renewals need the key on the
	// schedulers. Turn it on where a signing key may not be on a server. The gain is unmeasured; see
	// journal/credentials.md.
	flags.BoolVar(&offline, "offline-authority", false, "keep the signing key off the schedulers: no tokens, and credentials last 30 years")
	command.MarkFlagsMutuallyExclusive("lifetime", "offline-authority")
	flags.StringVar(&listed, "members", "", "for a change of key: take the members from this `file` of the cluster")
	command.MarkFlagsOneRequired("members", "schedulers")
	command.MarkFlagsRequiredTogether("schedulers", "caches")
	command.MarkFlagsMutuallyExclusive("members", "schedulers")
	command.MarkFlagsMutuallyExclusive("members", "zones")
	return command
}

func newAddBuilderCommand(dir *string) *cobra.Command {
	var slots uint16
	var platform, zone string
	command := &cobra.Command{
		Use:   "add-builder --dir D NAME",
		Short: "Write the file of one more builder",
		Long:  "Write D/config/NAME.json. The builder joins when it starts, and no other node has to change.",
		Example: `  quarry cluster add-builder --dir farm big-1 --platform big
  quarry node farm/config/big-1.json`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			config, err := issue(*dir, trust.Identity{Name: args[0], Role: trust.RoleBuilder}, (*cluster.Definition).Node)
			if err != nil {
				return err
			}
			config.Slots, config.Platform, config.Zone = int(slots), platform, zone
			if err := config.Validate(); err != nil {
				return usageErrorf("%w", err)
			}
			return writeNewConfig(command, cluster.NodeFile(*dir, config.Name), config)
		},
	}
	command.Flags().Uint16Var(&slots, "slots", 0, "the `number` of steps at once (default: its machine's cores)")
	command.Flags().StringVar(&platform, "platform", cluster.DefaultPlatform, "the `platform` that it serves")
	addZoneFlag(command, &zone)
	return command
}

func newAddUserCommand(dir *string) *cobra.Command {
	var admin bool
	command := &cobra.Command{
		Use:   "add-user --dir D NAME",
		Short: "Write a user's client configuration",
		Long:  "Write D/users/NAME.json, for that user's QUARRY_CONFIG.",
		Example: `  quarry cluster add-user --dir farm ada
  QUARRY_CONFIG=farm/users/ada.json quarry status`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			identity := trust.Identity{Name: args[0], Role: trust.RoleUser}
			if admin {
				identity.Role = trust.RoleAdmin
			}
			config, err := issue(*dir, identity, (*cluster.Definition).Client)
			if err != nil {
				return err
			}
			return writeNewConfig(command, filepath.Join(*dir, "users", url.PathEscape(identity.Name)+".json"), config)
		},
	}
	// Lets the holder run the cluster and act for others. Off, since an engineer needs neither. Turn it on for
	// operators, and for a service that builds for others. The gain is unmeasured; see journal/credentials.md.
	command.Flags().BoolVar(&admin, "admin", false, "allow --user, and cancelling the builds of others")
	return command
}

// issue makes a configuration from the definition in dir.
func issue[T any](dir string, identity trust.Identity, issuer func(*cluster.Definition, trust.Identity) (*T, error)) (*T, error) {
	definition, err := cluster.LoadDefinition(filepath.Join(dir, cluster.AuthorityFile))
	if err != nil {
		return nil, usageErrorf("--dir must be a cluster's directory: %w", err)
	}
	config, err := issuer(definition, identity)
	if err != nil {
		return nil, usageErrorf("%w", err)
	}
	return config, nil
}

// writeNewConfig writes a file that is not there yet, and prints its path.
func writeNewConfig[T any](command *cobra.Command, path string, config *T) error {
	if _, err := os.Lstat(path); err == nil {
		return usageErrorf("%s already exists, and its key would be lost", path)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	if err := cluster.CreateFile(path, config); err != nil {
		return err
	}
	_, err := fmt.Fprintln(command.OutOrStdout(), path)
	return err
}

func newAddGatewayCommand(dir *string) *cobra.Command {
	var zone string
	command := &cobra.Command{
		Use:   "add-gateway --dir D NAME HOST:PORT",
		Short: "Write the file of a gateway, which serves Bazel",
		Long:  "Write D/config/NAME.json. Users reach the gateway at HOST:PORT once it starts.",
		Example: `  quarry cluster add-gateway --dir farm gateway-1 10.0.0.9:7003
  quarry node farm/config/gateway-1.json`,
		Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, args []string) error {
			identity := trust.Identity{Name: args[0], Role: trust.RoleGateway}
			config, err := issue(*dir, identity, (*cluster.Definition).Node)
			if err != nil {
				return err
			}
			config.ServeAt(args[1])
			config.Zone = zone
			if err := config.Validate(); err != nil {
				return usageErrorf("%w", err)
			}
			return writeNewConfig(command, cluster.NodeFile(*dir, config.Name), config)
		},
	}
	addZoneFlag(command, &zone)
	return command
}
