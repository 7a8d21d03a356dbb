package scheduler

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Status implements wire.SchedulerServer. Builders talk only to the leader, so
// any other scheduler shows them as down.
func (s *scheduler) Status(ctx context.Context, _ *wire.StatusRequest) (*wire.ClusterStatus, error) {
	cluster := &wire.ClusterStatus{FetchFrom: s.ledger.State().FetchFrom()}
	for _, peer := range s.ledger.Peers() {
		cluster.Nodes = append(cluster.Nodes, &wire.NodeStatus{Name: peer.Name, Role: string(trust.RoleScheduler), Up: peer.Up, Synced: peer.Synced, State: string(peer.State), Problem: peer.Problem})
		if peer.SlowSync > 0 {
			addProblem(cluster, peer.Name, fmt.Sprintf("its disk is slow: a sync takes %v", peer.SlowSync.Round(time.Millisecond)))
		}
	}
	cluster.Nodes = append(cluster.Nodes, s.cacheStatuses()...)
	addZones(cluster, s.roster.Members())

	var builders []*wire.NodeStatus
	err := s.lead(ctx, func(ctx context.Context, t *term) (err error) {
		if builders, err = t.builderStatuses(ctx); err == nil {
			cluster.Leader, cluster.Term = s.config.Name, t.number
			addProblem(cluster, s.config.Name, t.pinsProblem())
		}
		return err
	})
	if err != nil {
		cluster.Follows, _ = s.ledger.Leader()
		for _, seen := range s.ledger.State().Builders() {
			builders = append(builders, &wire.NodeStatus{
				Name: seen.GetName(), Slots: seen.GetSlots(), State: wire.DrainState(seen.GetDraining(), false),
				Zone: seen.GetZone(), Cell: int32(seen.GetCell()) + 1,
			})
		}
	}
	for _, builder := range builders {
		builder.Role = string(trust.RoleBuilder)
	}
	slices.SortFunc(builders, func(a, b *wire.NodeStatus) int { return strings.Compare(a.GetName(), b.GetName()) })
	gateways, _ := s.gateways.list()
	cluster.Nodes = withRefusals(slices.Concat(cluster.Nodes, builders, gateways))
	s.addVersions(cluster)
	return cluster, nil
}

func (t *term) builderStatuses(ctx context.Context) ([]*wire.NodeStatus, error) {
	reply, err := t.askFarm(ctx, message.FarmQuestion{Topic: message.Builders})
	return reply.Builders, err
}

// addProblem gives a scheduler a problem, which may be empty, after any that it has.
func addProblem(cluster *wire.ClusterStatus, scheduler, problem string) {
	for _, node := range cluster.GetNodes() {
		if node.GetName() == scheduler && node.GetRole() == string(trust.RoleScheduler) && problem != "" {
			node.Problem = strings.TrimPrefix(node.GetProblem()+"; "+problem, "; ")
		}
	}
}
