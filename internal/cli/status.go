package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/version"
	"github.com/quarrylabs/quarry/internal/wire"
)

func newStatusCommand() *cobra.Command {
	var c console
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the cluster's nodes and its leader",
		Example: `  quarry status
  quarry status --json | jq .executions`,
		Args: exactly(),
		RunE: c.runWithClient(func(ctx context.Context, farm *client.Client, _ []string) error {
			status, err := farm.Status(ctx)
			if err != nil {
				return err
			}
			if c.json {
				c.printJSON(toStatusJSON(status))
			} else {
				c.printStatus(toStatusJSON(status))
			}
			return nil
		}),
	}
	c.addFlag(command)
	return command
}

func (c *console) printStatus(status statusJSON) {
	c.printRow(fmt.Sprintf("Leader: %s. The builders that are up have started %s.", cmp.Or(status.Leader, "none"), count(status.Executions, "step")))
	if status.Bears != "" {
		c.printRow(status.Bears)
	}
	for _, prefix := range status.FetchFrom {
		c.printRow("Fetch steps may download from " + prefix)
	}
	mixed := slices.ContainsFunc(status.Nodes, func(node nodeJSON) bool {
		return node.Protocol != 0 && node.Protocol != status.Protocol
	})
	if mixed {
		c.printRow(fmt.Sprintf("An upgrade is under way. The cluster has protocol %d.", status.Protocol))
	}
	zoned := slices.ContainsFunc(status.Nodes, func(node nodeJSON) bool { return node.Zone != "" })
	divided := slices.ContainsFunc(status.Nodes, func(node nodeJSON) bool { return node.Cell > 1 })
	printRow := func(name, role, zone, state string) {
		if zoned {
			c.printRow(name, role, cmp.Or(zone, "-"), state)
		} else {
			c.printRow(name, role, state)
		}
	}
	printRow("NODE", "ROLE", "ZONE", "STATE")
	for _, node := range status.Nodes {
		state := "up"
		switch {
		case !node.Up && node.Problem != "":
			state = "down: " + node.Problem
		case !node.Up:
			state = "down"
		case node.Problem != "" && node.Role != string(trust.RoleBuilder):
			state += ": " + node.Problem
		case node.Problem == wire.OtherImage:
			state += ", takes steps with an image: " + node.Problem
		case node.Problem != "":
			state += ", takes no work: " + node.Problem
		case !node.Synced:
			state += ", catching up"
		case node.Slots != nil:
			state += ", " + count(int64(*node.Slots), "slot") + ", " + count(*node.Executions, "execution")
		}
		if divided && node.Cell > 0 {
			state += fmt.Sprint(", in cell ", node.Cell)
		}
		if node.State != "" {
			state += ", " + node.State
		}
		if mixed && node.Protocol != 0 {
			state += ", runs " + version.Version{Program: node.Version, Protocol: int(node.Protocol)}.String()
		}
		printRow(node.Name, node.Role, node.Zone, state)
	}
}
