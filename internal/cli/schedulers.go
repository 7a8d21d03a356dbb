//go:build linux && !portable

package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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

func newAddSchedulerCommand(dir *string) *cobra.Command {
	var c console
	var noVote bool
	var zone string
	command := &cobra.Command{
		Use:   "add-scheduler --dir D [--no-vote] NAME [HOST:PORT]",
		Short: "Add a scheduler to a running cluster",
		Long: `List a new scheduler, write D/config/NAME.json, and wait until a node that is started with
that file has caught up and votes. Then bring the other files in D up to date.

Every scheduler evaluates a share of the builds, and hosts some of a large farm's cells. One with
--no-vote does only that, so it adds capacity without slowing a commit, and its loss does not
count against the majority.

In a directory of 'quarry up' the address and the zone may be left out.
After an interruption, repeat the command.`,
		Example: `  quarry cluster add-scheduler --dir farm scheduler-4 s4:7400
  quarry node scheduler-4.json --dir /var/lib/quarry    # meanwhile, on s4`,
		Args: cobra.RangeArgs(1, 2),
		RunE: c.runWithClient(func(ctx context.Context, farm *client.Client, args []string) error {
			request := &wire.ChangeRequest{Action: wire.ChangeRequest_ACTION_ADD_SCHEDULER, Name: args[0], NoVote: noVote}
			request.Zone = zone
			if len(args) > 1 {
				request.Address = args[1]
			}
			if err := c.listScheduler(ctx, farm, *dir, request); err != nil {
				return err
			}
			request.Action = wire.ChangeRequest_ACTION_AWAIT_VOTE
			if noVote {
				return c.changeSchedulers(ctx, farm, *dir, request, string(cluster.NonVoting))
			}
			return c.changeSchedulers(ctx, farm, *dir, request, "active")
		}),
	}
	// Adds room for evaluating without a node that commits wait for: three such beside three voters gave 1.1 to 1.3
	// times the builds a second. Off, since such a scheduler adds no safety and cannot replace a voter. Turn it on
	// when builds often wait for a scheduler's processors or memory. See journal/evaluation-shares.md.
	command.Flags().BoolVar(&noVote, "no-vote", false, "only evaluate builds and host cells: never vote or lead")
	addZoneFlag(command, &zone)
	c.addFlag(command)
	return command
}

// listScheduler has the newcomer listed, and then writes its file. With a list
// in which it has no vote, a newcomer cannot take part in founding a cluster.
func (c *console) listScheduler(ctx context.Context, farm *client.Client, dir string, request *wire.ChangeRequest) error {
	if err := checkDirectory(dir); err != nil {
		return err
	}
	members, err := farm.Members(ctx)
	if err != nil {
		return err
	}
	path := cluster.NodeFile(dir, request.GetName())
	written, err := cluster.ReadFile[cluster.NodeConfig](path)
	switch known := members.Find(trust.RoleScheduler, request.GetName()); {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return usageErrorf("%w", err)
	case written != nil && written.Role != trust.RoleScheduler:
		return usageErrorf("%s is another node's file: choose another name", path)
	case known != nil:
		request.Address = cmp.Or(request.GetAddress(), known.Address)
	case request.GetAddress() != "":
	case !localcluster.Holds(dir):
		return usageErrorf("HOST:PORT is missing")
	default:
		reservation, err := cluster.Reserve("")
		if err != nil {
			return err
		}
		defer reservation.Release()
		request.Address = reservation.Address()
	}
	if members.Find(trust.RoleScheduler, request.GetName()) == nil {
		if request.Zone, err = newcomersZone(dir, request.GetZone(), members.Schedulers); err != nil {
			return err
		}
	}
	if _, err := c.change(ctx, farm, request); err != nil {
		return err
	}
	if members, err = farm.Members(ctx); err != nil {
		return err
	}
	if written == nil {
		if err := writeMemberFile(dir, members, trust.Identity{Name: request.GetName(), Role: trust.RoleScheduler}); err != nil {
			return err
		}
	}
	if member := members.Find(trust.RoleScheduler, request.GetName()); member != nil && !member.State.Votes() {
		c.notef("Start the node, on %s: quarry node %s", member.Address, path)
	}
	return nil
}

func newRemoveSchedulerCommand(dir *string) *cobra.Command {
	var c console
	command := &cobra.Command{
		Use:   "remove-scheduler [--dir D] NAME",
		Short: "Take a scheduler out of a running cluster",
		Long: `Take a scheduler out of the cluster for good, and bring the files in D up to date.

It may be dead. If it runs it exits, and if it leads it hands over first. The command
refuses unless most of the schedulers that stay are up and synced. After an interruption, repeat it.`,
		Example: "  quarry cluster remove-scheduler --dir farm scheduler-1",
		Args:    exactly("NAME"),
		RunE: c.runWithClient(func(ctx context.Context, farm *client.Client, args []string) error {
			return c.changeSchedulers(ctx, farm, *dir, &wire.ChangeRequest{Action: wire.ChangeRequest_ACTION_REMOVE_SCHEDULER, Name: args[0]}, "removed")
		}),
	}
	c.addFlag(command)
	return command
}

// changeSchedulers sees a request through, and updates dir if that is the cluster's directory.
func (c *console) changeSchedulers(ctx context.Context, farm *client.Client, dir string, request *wire.ChangeRequest, state string) error {
	role, err := c.change(ctx, farm, request)
	if err != nil {
		return err
	}
	if role == "" {
		return usageErrorf("the cluster has no scheduler %q: 'quarry cluster members' lists them", request.GetName())
	}
	members, err := farm.Members(ctx)
	if err != nil {
		return err
	}
	c.printChange(changeJSON{request.GetName(), role, state})
	voters := len(members.Voters())
	c.notef("The cluster has %s, and survives the loss of %d.", count(int64(voters), "voting scheduler"), (voters-1)/2)
	return updateDirectory(ctx, farm, dir)
}

// updateDirectory writes a change into the files in dir, if that is the cluster's directory.
func updateDirectory(ctx context.Context, farm *client.Client, dir string) error {
	if checkDirectory(dir) != nil {
		return nil
	}
	members, err := farm.Members(ctx)
	if err != nil {
		return err
	}
	paths, err := cluster.Files(dir)
	if err == nil {
		_, err = updateFiles(paths, members)
	}
	if err != nil {
		return fmt.Errorf("the change is made, but not every file has it: %w", err)
	}
	return nil
}

// checkDirectory demands that dir holds the definition of the cluster that the environment names.
func checkDirectory(dir string) error {
	path := filepath.Join(dir, cluster.AuthorityFile)
	definition, err := cluster.LoadDefinition(path)
	if err != nil {
		return usageErrorf("--dir must be a cluster's directory: %w", err)
	}
	authority, err := ownAuthority()
	if err == nil && authority != definition.Authority.Certificate {
		return usageErrorf("%s: %w than %s", path, cluster.ErrOtherCluster, configVariable)
	}
	return err
}

func ownAuthority() (string, error) {
	config, err := cluster.LoadClientConfig(os.Getenv(configVariable))
	if err != nil {
		return "", err
	}
	return config.Credential.Authority, nil
}
