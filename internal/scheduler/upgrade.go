package scheduler

import (
	"log/slog"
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
	if t.ledger.State().RecordedProtocol() == 0 && noneOlder(t.gate.Versions()) {
		raise(version.Protocol) // a new cluster has nothing to go back to
	} else {
		raise(version.Oldest)
	}
	for looks := 0; t.ledger.State().Protocol() < version.Protocol && sleep(t.ctx, time.Second) == nil; {
		if looks++; !upgraded(t.roster.Members(), t.gate.Versions()) {
			looks = 0
		} else if looks == steadyLooks {
			raise(version.Protocol)
		}
	}
}

// upgraded waits for every member, since one that is down may come back old. Builders come and go.
func upgraded(members cluster.Members, connected map[trust.Identity]version.Version) bool {
	for role, listed := range map[trust.Role][]cluster.Member{
		trust.RoleScheduler: members.Schedulers, trust.RoleCache: members.Caches,
	} {
		for _, member := range listed {
			if _, known := connected[trust.Identity{Name: member.Name, Role: role}]; !known {
				return false
			}
		}
	}
	return noneOlder(connected)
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
	cluster.Protocol = int32(s.ledger.State().Protocol())
	for _, node := range cluster.GetNodes() {
		if theirs, known := versions[trust.Identity{Name: node.GetName(), Role: trust.Role(node.GetRole())}]; known {
			node.Version, node.Protocol = theirs.Program, int32(theirs.Protocol)
		}
	}
}
