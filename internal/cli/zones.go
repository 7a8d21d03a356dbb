//go:build linux && !portable

package cli

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/localcluster"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/wire"
)

// parseZones reads the number of zones, or their names.
func parseZones(values []string) ([]string, error) {
	if count, err := strconv.Atoi(strings.Join(values, ",")); err == nil {
		if count < 1 || count > localcluster.MaxZones {
			return nil, fmt.Errorf("%d is not between 1 and %d", count, localcluster.MaxZones)
		}
		return cluster.NumberedZones(count), nil
	}
	for _, name := range values {
		if err := checkZoneName(name); err != nil {
			return nil, err
		}
	}
	return values, nil
}

// foundingMembers takes addresses of the form HOST:PORT[=ZONE], and deals those without a zone into zones.
func foundingMembers(schedulers, caches, zones []string) (cluster.Members, error) {
	members := cluster.NewMembers(schedulers, caches)
	for _, list := range [][]cluster.Member{members.Schedulers, members.Caches} {
		for i := range list {
			var named bool
			if list[i].Address, list[i].Zone, named = strings.Cut(list[i].Address, "="); named && list[i].Zone == "" {
				return members, fmt.Errorf("no zone follows %s=", list[i].Address)
			}
		}
		cluster.DealZones(list, zones)
	}
	return members, nil
}

// newcomersZone returns the zone that was given. In a directory of 'quarry up' it defaults to that with the
// fewest peers.
func newcomersZone(dir, given string, peers []cluster.Member) (string, error) {
	switch {
	case given != "" || !cluster.Labelled(peers):
		return given, nil
	case !localcluster.Holds(dir):
		return "", usageErrorf("the cluster has zones, so the new node needs one too: give --zone")
	}
	counts := cluster.Domains(peers, true)
	return slices.MinFunc(peers, func(a, b cluster.Member) int { return counts[a.Zone] - counts[b.Zone] }).Zone, nil
}

func newSetZoneCommand(dir *string) *cobra.Command {
	var c console
	command := &cobra.Command{
		Use:   "set-zone [--dir D] ZONE NAME...",
		Short: "Put schedulers and cache nodes of a running cluster into a zone",
		Long: `Put schedulers and cache nodes into a zone, and bring the files in D up to date. No node restarts.

Nothing moves until every cache node has a zone. Once they are in three or more, the command waits
until all content is in two, and the witnesses are spread. If it is interrupted, that goes on.

A builder's zone is the setting "zone" in its file.`,
		Example: `  quarry cluster set-zone --dir farm east scheduler-1 cache-1 cache-2`,
		Args:    cobra.MinimumNArgs(2),
		RunE: c.runWithClient(func(ctx context.Context, farm *client.Client, args []string) error {
			if err := checkZoneName(args[0]); err != nil {
				return usageErrorf("%w", err)
			}
			request := &wire.ChangeRequest{Action: wire.ChangeRequest_ACTION_SET_ZONES, Name: args[1]}
			request.Zones = map[string]string{}
			for _, name := range args[1:] {
				if err := (trust.Identity{Name: name, Role: trust.RoleCache}).Validate(); err != nil {
					return usageErrorf("%w", err)
				}
				request.Zones[name] = args[0]
			}
			if _, err := c.change(ctx, farm, request); err != nil {
				return err
			}
			members, err := farm.Members(ctx)
			if err != nil {
				return err
			}
			if c.json {
				c.printJSON(toMembersJSON(members))
			} else {
				c.printRow(members.Bearing().Text)
			}
			return updateDirectory(ctx, farm, *dir)
		}),
	}
	c.addFlag(command)
	return command
}
