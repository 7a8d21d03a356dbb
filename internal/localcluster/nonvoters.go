package localcluster

import (
	"context"
	"slices"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/wire"
)

func nonVoters(members cluster.Members) (count int) {
	for _, member := range members.Schedulers {
		if member.State == cluster.NonVoting {
			count++
		}
	}
	return count
}

// unusedSchedulerName also passes over those of members that were removed, since a name is never used again.
func unusedSchedulerName(members cluster.Members) string {
	for i := 0; ; i++ {
		name := cluster.NodeName(trust.RoleScheduler, i)
		if members.Member(name) == nil && !slices.Contains(members.Retired, name) {
			return name
		}
	}
}

// addNonVoters brings a running cluster to so many schedulers without a vote. Only voters can found a ledger.
func (c *Cluster) addNonVoters(
	ctx context.Context, options Options, shape *shape, start func(*cluster.NodeConfig) error,
) error {
	farm, err := client.Connect(c.client)
	if err != nil {
		return err
	}
	defer farm.Close()
	definition, err := c.layout.loadDefinition()
	if err != nil {
		return err
	}
	definition.Members, err = farm.Members(ctx)
	for err == nil && nonVoters(definition.Members) < options.NonVoters {
		var config *cluster.NodeConfig
		if config, err = c.listNonVoter(ctx, farm, definition, shape, options.Monitored); err != nil {
			return err
		}
		if err = start(config); err == nil {
			request := &wire.ChangeRequest{Action: wire.ChangeRequest_ACTION_AWAIT_VOTE, Name: config.Name}
			_, err = farm.Change(ctx, request, func(string) {})
		}
	}
	if err != nil {
		return err
	}
	return c.updateFiles(definition.Members)
}

// listNonVoter has one more listed, brings the definition up to date, and writes the newcomer's file.
func (c *Cluster) listNonVoter(
	ctx context.Context, farm *client.Client, definition *cluster.Definition, shape *shape, monitored bool,
) (*cluster.NodeConfig, error) {
	name, addresses := unusedSchedulerName(definition.Members), make([]cluster.Member, 2)
	if err := c.reserve(addresses); err != nil {
		return nil, err
	}
	request := &wire.ChangeRequest{
		Action: wire.ChangeRequest_ACTION_ADD_SCHEDULER, Name: name, Address: addresses[0].Address, NoVote: true,
		Zone: cluster.ZoneInTurn(cluster.NumberedZones(shape.Zones), len(definition.Schedulers)),
	}
	_, err := farm.Change(ctx, request, func(string) {})
	if err == nil {
		definition.Members, err = farm.Members(ctx)
	}
	if err != nil {
		return nil, err
	}
	config, err := definition.Node(trust.Identity{Name: name, Role: trust.RoleScheduler})
	if err != nil {
		return nil, err
	}
	if config.Dir = c.layout.data(name); monitored {
		config.Monitor = addresses[1].Address
	}
	shape.configureScheduler(config)
	return config, cluster.WriteFile(c.layout.config(name), config)
}
