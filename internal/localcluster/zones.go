package localcluster

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/wire"
)

func dealZones(members cluster.Members, zones int) {
	for _, list := range [][]cluster.Member{members.Schedulers, members.Caches} {
		for i := range list {
			list[i].Zone = cluster.ZoneInTurn(cluster.NumberedZones(zones), i)
		}
	}
}

// redeal returns each member's new zone, or nil if the members are in just those zones already, or zones is 0.
func redeal(members cluster.Members, zones int) map[string]string {
	dealt := members.Explicit()
	dealZones(dealt, zones)
	before, after := slices.Concat(members.Schedulers, members.Caches), slices.Concat(dealt.Schedulers, dealt.Caches)
	anyCount := func(int, int) bool { return true }
	if zones == 0 || maps.EqualFunc(cluster.Domains(before, true), cluster.Domains(after, true), anyCount) {
		return nil
	}
	changes := map[string]string{}
	for _, member := range after {
		changes[member.Name] = member.Zone
	}
	return changes
}

// settleZones deals a running cluster's members into so many zones, unless that is 0. It returns once the content and
// the witnesses are spread, and the files say so.
func (c *Cluster) settleZones(ctx context.Context, zones int) error {
	farm, err := client.Connect(c.client)
	if err != nil {
		return err
	}
	defer farm.Close()
	members, err := farm.Members(ctx)
	if err != nil {
		return err
	}
	noted := time.Now()
	request := &wire.ChangeRequest{Action: wire.ChangeRequest_ACTION_SET_ZONES, Zones: redeal(members, zones)}
	if _, err := farm.Change(ctx, request, func(what string) {
		if time.Since(noted) >= complaintInterval {
			noted = time.Now()
			c.log.Warn("still spreading the cluster over its zones", "waiting_for", what)
		}
	}); err != nil {
		return err
	}
	if members, err = farm.Members(ctx); err != nil {
		return err
	}
	for _, p := range c.processes {
		if member := members.Member(p.Name); member != nil {
			p.Zone = member.Zone
		}
	}
	return c.updateFiles(members)
}

func (c *Cluster) updateFiles(members cluster.Members) error {
	paths, err := cluster.Files(string(c.layout))
	for _, path := range paths {
		if _, err := cluster.UpdateFile(path, c.client.Credential.Authority, members); err != nil {
			c.log.Warn("a file does not have the latest list of members", "error", err)
		}
	}
	return err
}
