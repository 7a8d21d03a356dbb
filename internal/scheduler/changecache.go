package scheduler

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"
	grpccredentials "google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/cache/repair"
	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/wire"
)

func (s *scheduler) handover(members cluster.Members) leader.Handover {
	return leader.Handover{Members: members, Report: s.caches.Report, Starts: s.ledger.State().Starts}
}

// addCache lists a node once it answers, so that a wrong address never enters the ledger.
func (t *term) addCache(ctx context.Context, members cluster.Members, newcomer cluster.Member) (waitingFor string, err error) {
	if known := members.Find(trust.RoleCache, newcomer.Name); known != nil {
		if newcomer.Zone = cmp.Or(newcomer.Zone, known.Zone); known.Zone != newcomer.Zone {
			return "", refusef("%s is in the cluster already: 'set-zone' changes its zone", known.Name)
		}
		if known.Address != newcomer.Address || known.State != cluster.Serving {
			return "", refusef("%s is in the cluster already, at %s; 'undrain' puts a drained node back to use", known.Name, known.Address)
		}
		// While a node is down, nobody can read all logs. That must not keep its replacement out.
		anyDead := slices.ContainsFunc(members.Caches, func(m cluster.Member) bool { return t.caches.Report(m.Name).Dead() })
		if answer := t.caches.Report(known.Name).Answer; answer.GetSynced() || answer != nil && anyDead {
			return "", nil
		}
		return t.caches.Report(known.Name).AwaitedShare(known.Name), nil
	}
	add := func(m *cluster.Members) error {
		if m.Find(trust.RoleCache, newcomer.Name) == nil {
			m.Caches = append(m.Caches, newcomer)
		}
		return nil
	}
	if _, err := members.Next(add); err != nil {
		return "", refusef("%v", err)
	}
	if err := checkZone(newcomer, members.Caches); err != nil {
		return "", refusef("%v", err)
	}
	if t.ledger.State().Builder(newcomer.Name) != nil {
		return "", refusef("%s is a builder's name", newcomer.Name)
	}
	connection, err := rpc.Dial(t.config.Credential, newcomer, trust.RoleCache)
	if err != nil {
		return "", err
	}
	defer connection.Close()
	var answerer peer.Peer
	its, err := probe(ctx, connection, &wire.ProbeRequest{}, grpc.Peer(&answerer))
	if err != nil {
		return fmt.Sprintf("%s to be started at %s (%s)", newcomer.Name, newcomer.Address, status.Convert(err).Message()), nil
	}
	identity := trust.Identity{Role: trust.RoleCache, Name: newcomer.Name}
	if err := rpc.CheckMember(identity, int(its.GetProtocol()), t.ledger.State().Protocol()); err != nil {
		return "", refusef("%s", status.Convert(err).Message())
	}
	for _, member := range members.Caches {
		if theirs := t.caches.Report(member.Name).Answer; theirs != nil {
			if err := cluster.CheckSameBucket(member.Name, theirs.GetBucketPath(), newcomer.Name, its.GetBucketPath()); err != nil {
				return "", refusef("%v", err)
			}
		}
	}
	shown, _ := answerer.AuthInfo.(grpccredentials.TLSInfo)
	_, err = t.ledger.ChangeMembers(ctx, func(m *cluster.Members) error {
		if err := t.revocations().Check(trust.GrantOf(shown.State.PeerCertificates[0])); err != nil {
			return refusef("%v", err)
		}
		return add(m)
	})
	return waitingForLedger, err
}

// changeCache makes the next move in draining, undraining or removing a listed cache node.
func (t *term) changeCache(ctx context.Context, members cluster.Members, request *wire.ChangeRequest) (waitingFor string, err error) {
	name, action := request.GetName(), request.GetAction()
	outlived := t.ledger.State().Outlived(name) // then losing its copies loses nothing
	var edit func(*cluster.Members)
	switch handover, state := t.handover(members), members.Find(trust.RoleCache, name).State; {
	case action == wire.ChangeRequest_ACTION_UNDRAIN && state == cluster.Serving, action == wire.ChangeRequest_ACTION_DRAIN && state == cluster.Drained:
		return "", nil
	case action == wire.ChangeRequest_ACTION_UNDRAIN:
		if err := t.demandUp(ctx, name, "start it first"); err != nil {
			return "", err
		}
		edit = func(m *cluster.Members) { m.Find(trust.RoleCache, name).State = cluster.Serving }
	case state == cluster.Serving:
		if undecided := t.caches.Undecided(); undecided != "" {
			return undecided + " to answer", nil
		}
		if err := handover.MayDrain(name); err != nil {
			return "", refusef("%v", err)
		}
		if waitingFor = handover.AwaitedLeavers(name); waitingFor != "" && !request.GetForce() {
			return waitingFor, nil
		}
		edit = func(m *cluster.Members) { m.Find(trust.RoleCache, name).State = cluster.Leaving }
	case state == cluster.Drained:
		edit = func(m *cluster.Members) { m.Remove(name) }
	case action == wire.ChangeRequest_ACTION_DRAIN:
		if waitingFor = handover.Awaited(name, outlived); waitingFor != "" {
			if request.GetForce() { // this records nothing, so the node's copies still count if it comes back
				waitingFor = handover.Awaited(name, true)
			}
			return waitingFor, nil
		}
		edit = func(m *cluster.Members) {
			m.Find(trust.RoleCache, name).State = cluster.Drained
			m.Witnesses = slices.DeleteFunc(m.Witnesses, func(witness string) bool { return witness == name })
		}
	default:
		if waitingFor = handover.Awaited(name, outlived || request.GetForce()); waitingFor != "" {
			return waitingFor, nil
		}
		edit = func(m *cluster.Members) { m.Remove(name) }
	}
	leaves := action != wire.ChangeRequest_ACTION_UNDRAIN && members.Find(trust.RoleCache, name).State == cluster.Leaving
	if leaves && !request.GetForce() {
		if waitingFor = t.awaitedPin(name, members.Revision); waitingFor != "" {
			return waitingFor, nil
		}
	}
	_, err = t.ledger.ChangeMembers(ctx, func(m *cluster.Members) error {
		if m.Revision == members.Revision { // or else the next call decides afresh
			edit(m)
		}
		return nil
	})
	return waitingForLedger, err
}

// finishChanges records the end of each drain and change of zones, though its command may have been interrupted.
// It also has the copies of dead nodes replaced.
func (t *term) finishChanges() {
	for sleep(t.ctx, time.Second) == nil {
		members := t.roster.Members()
		t.finishSpread(t.ctx, members)
		t.markAbsent(members)
		for _, member := range members.Caches {
			if member.State == cluster.Leaving {
				// It changes nothing unless this list is still the ledger's. After an error, the next turn tries again.
				_, _ = t.changeCache(t.ctx, members, &wire.ChangeRequest{Name: member.Name, Action: wire.ChangeRequest_ACTION_DRAIN})
			}
		}
	}
}

// markAbsent leaves the ledger alone unless there is news, since an edit waits for the witnesses.
func (t *term) markAbsent(members cluster.Members) {
	after, _ := t.config.RepairAfter.Duration() // it was checked at the start
	next := members.Explicit()
	if t.handover(members).MarkAbsent(&next, after); !slices.Equal(next.Caches, members.Caches) {
		_ = t.editMembers(t.ctx, func(m *cluster.Members) { t.handover(*m).MarkAbsent(m, after) })
	}
}

// cacheWithAnotherBucket names a node that keeps its blobs elsewhere, or none. Which of the two is wrong cannot be told.
func (s *scheduler) cacheWithAnotherBucket(answer *wire.ProbeResponse) string {
	for _, member := range s.roster.Members().Caches {
		if theirs := s.caches.Report(member.Name).Answer; answer != nil && theirs != nil && theirs.GetBucketPath() != answer.GetBucketPath() {
			return member.Name
		}
	}
	return ""
}

// sharesSince returns a revision from which on the cache nodes have had their present shares.
func (s *scheduler) sharesSince(members cluster.Members) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !repair.SameCaches(s.lastShown, members) {
		s.sharesRevision = members.Revision
	}
	s.lastShown = members
	return s.sharesRevision
}

func (s *scheduler) cacheStatuses() (nodes []*wire.NodeStatus) {
	members := s.roster.Members()
	since := s.sharesSince(members)
	for _, member := range members.Caches {
		answer := s.caches.Report(member.Name).Answer
		node := &wire.NodeStatus{Name: member.Name, Role: string(trust.RoleCache), Up: answer != nil}
		// A node speaks of its share under the list that it has. An absent one has none, and is about to get it back.
		node.Synced = answer.GetSynced() && answer.GetRevision() >= since && !member.Absent
		if node.GetSynced() && member.State != cluster.Drained && s.awaitsSearch(answer) {
			node.Synced = false
		}
		node.State = wire.DrainState(member.State != cluster.Serving, member.State == cluster.Drained)
		node.DiskSize, node.DiskAvailable = answer.GetDiskSize(), answer.GetDiskAvailable()
		node.Bucket = answer.GetBucket()
		if other := s.cacheWithAnotherBucket(answer); other != "" {
			node.Synced, node.Problem = false, `its "bucket" is not that of `+other+", and all cache nodes need the same"
		} else if answer == nil && member.Absent && member.State == cluster.Serving {
			node.Problem = "other nodes take over its share; start it, or remove it"
		} else if answer.GetOtherLedger() {
			node.Problem = "it holds the content of an earlier ledger, and deletes nothing: start the schedulers on " +
				"that ledger's disks, or if those are gone for good, stop this node and either run " +
				"'quarry cluster restore' on its directory or give it an empty one"
		} else if answer.GetFull() {
			node.Problem = "its disk is full"
		} else if answer.GetWritesFail() {
			node.Problem = "its writes to its disk fail or hang"
		} else if answer.GetLacksRoom() && !answer.GetSynced() {
			node.Problem = "its disk has no room for its share"
		} else if refused := answer.GetRefusedUsers(); len(refused) > 0 {
			node.Problem = fmt.Sprintf("it is short of room, so it refuses the new builds of those who have added most: %.40q",
				refused[:min(len(refused), 3)])
		} else if answer.GetNearlyFull() {
			node.Problem = "its disk is nearly full, so it keeps its room for accepted builds"
		} else if answer.GetCutOff() {
			node.Problem = "it cannot use its bucket"
		} else if leader, _ := s.ledger.Leader(); leader == "" && answer.GetWitnessWaits() {
			node.Problem = "its disk was empty or may be old, so it vouches for nothing; it waits for a leader"
		} else if days := answer.GetDaysLeft(); days > 0 {
			node.Problem = fmt.Sprintf("at this rate, its disk will be full within %d hours", 24*days)
		}
		nodes = append(nodes, node)
	}
	return nodes
}
