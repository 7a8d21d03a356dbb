package scheduler

import (
	"log/slog"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/version"
	"github.com/quarrylabs/quarry/internal/wire"
)

// steadyLooks is how many looks in a row, a second apart, must find every node upgraded. It outlasts a restart.
const steadyLooks = 10

// raiseProtocol gives the cluster this program's protocol, once every node has it. There is no way back.
func (t *term) raiseProtocol() {
	raise := func(protocol int) {
		if t.ledger.State().RecordedProtocol() < protocol {
			slog.Info("raising the cluster's protocol", "protocol", protocol)
			t.Propose(&wire.Fact{Kind: &wire.Fact_ProtocolRaised{ProtocolRaised: uint32(protocol)}})
		}
	}
	raise(t.settledProtocol())
	lastSeen := map[trust.Identity]version.Version{}
	for looks := 0; t.ledger.State().Protocol() < version.Protocol && sleep(t.ctx, time.Second) == nil; {
		connected := t.gate.Versions()
		maps.DeleteFunc(lastSeen, func(node trust.Identity, _ version.Version) bool { // a member must be here
			return node.Role == trust.RoleScheduler || node.Role == trust.RoleCache
		})
		maps.Copy(lastSeen, connected)
		awaited, err := t.awaitedNodes()
		if looks++; err != nil || !upgraded(awaited, lastSeen) || !noneOlder(connected) {
			looks = 0
		} else if looks == steadyLooks {
			raise(version.Protocol)
		}
	}
}

// settledProtocol returns the cluster's protocol, or for an empty ledger the one that its first leader will record.
func (s *scheduler) settledProtocol() int {
	if s.ledger.State().RecordedProtocol() == 0 && noneOlder(s.gate.Versions()) {
		return version.Protocol // a new cluster has nothing to go back to
	}
	return s.ledger.State().Protocol()
}

// awaitedNodes are all that status lists: the members, and the builders and gateways that have not long been away.
func (t *term) awaitedNodes() (nodes []trust.Identity, err error) {
	members := t.roster.Members()
	for role, listed := range map[trust.Role][]cluster.Member{
		trust.RoleScheduler: members.Schedulers, trust.RoleCache: members.Caches,
	} {
		for _, member := range listed {
			nodes = append(nodes, trust.Identity{Name: member.Name, Role: role})
		}
	}
	gateways, _ := t.gateways.list()
	builders, err := t.builderStatuses(t.ctx)
	for role, listed := range map[trust.Role][]*wire.NodeStatus{trust.RoleGateway: gateways, trust.RoleBuilder: builders} {
		for _, node := range listed {
			nodes = append(nodes, trust.Identity{Name: node.GetName(), Role: role})
		}
	}
	return nodes, err
}

// upgraded reports whether each node had this protocol when it was last seen. One that is down may come back old.
func upgraded(nodes []trust.Identity, lastSeen map[trust.Identity]version.Version) bool {
	return !slices.ContainsFunc(nodes, func(node trust.Identity) bool {
		return lastSeen[node].Protocol < version.Protocol
	})
}

func noneOlder(connected map[trust.Identity]version.Version) bool {
	for _, theirs := range connected {
		if theirs.Protocol < version.Protocol {
			return false
		}
	}
	return true
}

// checkFits refuses what a client wants recorded, if the ledger would drop some of it.
func (s *scheduler) checkFits(message proto.Message) error {
	if protocol := s.ledger.State().Protocol(); !wire.Fits(message, protocol) {
		return status.Errorf(codes.InvalidArgument,
			"this asks for something that the cluster's protocol, %d, lacks: upgrade every node first", protocol)
	}
	return nil
}

func (s *scheduler) addVersions(cluster *wire.ClusterStatus) {
	versions := s.gate.Versions()
	cluster.Protocol = int32(s.settledProtocol())
	for _, node := range cluster.GetNodes() {
		if theirs, known := versions[trust.Identity{Name: node.GetName(), Role: trust.Role(node.GetRole())}]; known {
			node.Version, node.Protocol = theirs.Program, int32(theirs.Protocol)
		}
	}
}
