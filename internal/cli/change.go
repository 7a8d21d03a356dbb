//go:build linux && !portable

package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/wire"
)

// waitingNoteInterval is the least time between two notes of what a change waits for.
const waitingNoteInterval = time.Second

type changeJSON struct {
	Name  string     `json:"name"`
	Role  trust.Role `json:"role,omitzero"`
	State string     `json:"state"`
}

func newChangeCommands(dir *string) []*cobra.Command {
	return []*cobra.Command{
		newChangeCommand(dir, wire.ChangeRequest_ACTION_DRAIN, "drained", &cobra.Command{
			Use:   "drain NAME",
			Short: "Take the work off a builder, or the content off a cache node",
			Long: `Give a node nothing new, and wait until it can be stopped at no cost: until a builder's
steps have ended, or until the other cache nodes hold all that a cache node does.

The node may be dead. It stays drained, through restarts and failovers, until 'undrain'.
If the command is interrupted the drain goes on, and repeating it waits again.`,
			Example: "  quarry cluster drain builder-2",
		}),
		newChangeCommand(dir, wire.ChangeRequest_ACTION_UNDRAIN, "active", &cobra.Command{
			Use:     "undrain NAME",
			Short:   "Put a drained builder or cache node back to use",
			Example: "  quarry cluster undrain builder-2",
		}),
		newChangeCommand(dir, wire.ChangeRequest_ACTION_REMOVE, "removed", &cobra.Command{
			Use:   "remove NAME",
			Short: "Drain a builder or cache node, and take it out of the cluster",
			Long: `Drain a node, and take it out of the cluster. The node may be dead.

Its process then exits, and its data may be deleted. A builder that is started again joins
as a new one; a cache node's name is never used again. After an interruption, repeat the command.`,
			Example: "  quarry cluster remove cache-1",
		}),
	}
}

func newChangeCommand(dir *string, action wire.ChangeRequest_Action, state string, command *cobra.Command) *cobra.Command {
	var c console
	request := &wire.ChangeRequest{Action: action}
	command.Args = exactly("NAME")
	command.RunE = c.runWithClient(func(ctx context.Context, farm *client.Client, args []string) error {
		request.Name = args[0]
		role, err := c.change(ctx, farm, request)
		switch {
		case err != nil:
			return err
		case role == "" && action != wire.ChangeRequest_ACTION_REMOVE:
			return usageErrorf("the cluster has no node %q: 'quarry status' lists them", request.GetName())
		case role == "":
			c.notef("The cluster has no node %q, so there is nothing to remove.", request.GetName())
			c.printChange(changeJSON{request.GetName(), role, "absent"})
		default:
			c.printChange(changeJSON{request.GetName(), role, state})
		}
		if role == trust.RoleBuilder {
			return nil
		}
		if members, err := farm.Members(ctx); err == nil && cluster.Labelled(members.Caches) && !members.Zoned() {
			c.notef("%s", members.Bearing().Text)
		}
		return updateDirectory(ctx, farm, *dir)
	})
	c.addFlag(command)
	if action != wire.ChangeRequest_ACTION_UNDRAIN {
		// Ends a change that would be refused, or wait for a dead node. Off, since it can lose content or leave a
		// platform without builders. Turn it on once the node or the platform is gone for good. The gain is
		// unmeasured; see journal/bugs/removing-the-only-copy.md.
		command.Flags().BoolVar(&request.Force, "force", false,
			"go on with a platform's last builder, or with a dead cache node that may have the only copy of some content")
	}
	return command
}

// change is seeThrough for a request that names a node.
func (c *console) change(ctx context.Context, farm *client.Client, request *wire.ChangeRequest) (trust.Role, error) {
	if err := (trust.Identity{Name: request.GetName(), Role: trust.RoleBuilder}).Validate(); err != nil {
		return "", usageErrorf("%w", err)
	}
	return c.seeThrough(ctx, farm, request)
}

// seeThrough makes a change, and notes what it waits for.
func (c *console) seeThrough(
	ctx context.Context, farm *client.Client, request *wire.ChangeRequest,
) (trust.Role, error) {
	noted, notedAt := "", time.Now()
	return farm.Change(ctx, request, func(what string) {
		if what != noted && time.Since(notedAt) >= waitingNoteInterval {
			noted, notedAt = what, time.Now()
			c.notef("Waiting for %s.", what)
		}
	})
}

func (c *console) printChange(change changeJSON) {
	if c.json {
		c.printJSON(change)
	} else {
		c.printRow(change.Name + " is " + change.State + ".")
	}
}
