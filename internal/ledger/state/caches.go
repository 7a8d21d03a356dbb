package state

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/placement"
	"github.com/quarrylabs/quarry/internal/wire"
)

// serves reports whether a cache node's receipts count: not from the fact that begins its drain on,
// so that the others' next scan of its log finds all that was ever accepted on its word.
func serves(list *wire.MemberList, cache string) bool {
	return list == nil || slices.ContainsFunc(list.GetCaches(), func(member *wire.ListedMember) bool {
		return member.GetName() == cache && member.GetState() == string(cluster.Serving)
	})
}

// Outlived reports whether a cache node has not served for so long that no build relies on what it holds.
// All that a build needs has receipts from the horizon or later, and none of those can be this node's.
func (s *State) Outlived(cache string) bool {
	left := !serves(s.Members(), cache) // first, since a change clears the calendar's period before it shows
	since := s.Calendar().MembersSince
	return left && since != nil && s.Horizon() > content.Period(*since)
}

// tooFew reports the receipts of a writer that still takes the cluster to have a single cache node, or no zones.
// Receipts do not say which blobs they are for, so it takes quorum.Agree to keep each blob to two zones.
func (a *application) tooFew(list *wire.MemberList, receipts []*wire.Receipt) bool {
	if len(receipts) == 0 || list == nil {
		return false
	}
	if a.zonesOf != list {
		a.zonesOf, a.zones = list, map[string]string{}
		if members := wire.ToMembers(list); members.Zoned() {
			for _, cache := range members.Caches {
				a.zones[cache.Name] = cache.Domain(true)
			}
		}
	}
	zones := make([]string, 0, placement.Quorum)
	for _, receipt := range receipts {
		if zone, known := a.zones[receipt.GetNode()]; known && !slices.Contains(zones, zone) {
			zones = append(zones, zone)
		}
	}
	needed := min(placement.Quorum, len(list.GetCaches()))
	return len(receipts) < needed || len(a.zones) > 0 && len(zones) < needed
}

func (a *application) startCache(started *wire.Receipt) Outcome {
	row, moored := &wire.Receipt{Node: started.GetNode(), Incarnation: started.GetIncarnation()}, started
	if last := a.incarnations[row.GetNode()]; last != nil {
		if started.GetAnchor() == "" {
			moored = last
		}
		row.Tally = last.GetTally()
		if row.Restarts = last.GetRestarts(); last.GetIncarnation() != row.GetIncarnation() {
			row.Restarts++
		}
	}
	row.Anchor, row.Claim, row.Era = moored.GetAnchor(), moored.GetClaim(), moored.GetEra()
	return put(a, disk.PrefixIncarnation, a.incarnations, row.GetNode(), row)
}

// noteTallies keeps the highest of each cache node.
func (a *application) noteTallies(receipts []*wire.Receipt) {
	if !a.hasRulesOf(9) {
		return
	}
	for _, receipt := range receipts {
		if row := a.incarnations[receipt.GetNode()]; row != nil && row.GetTally() < receipt.GetTally() {
			row = proto.CloneOf(row)
			row.Tally = receipt.GetTally()
			if !slices.Contains(a.tallied, row.GetNode()) {
				a.tallied = append(a.tallied, row.GetNode())
			}
			a.mu.Lock()
			a.incarnations[row.GetNode()] = row
			a.mu.Unlock()
		}
	}
}

// writeTallies stores each row once, however often a batch has raised it.
func (a *application) writeTallies() {
	for _, node := range a.tallied {
		if row := a.incarnations[node]; row != nil {
			a.write(disk.Key(disk.PrefixIncarnation, node), row)
		}
	}
}

// Tally returns how much a cache node must have on its disk, if it has lost nothing that the ledger relies on.
func (s *State) Tally(cache string) uint64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.incarnations[cache].GetTally()
}

// Starts returns how many incarnations of a cache node were recorded.
func (s *State) Starts(cache string) int {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if row := s.incarnations[cache]; row != nil {
		return 1 + int(row.GetRestarts())
	}
	return 0
}

// Anchors returns the objects by which cache nodes have last known the cluster's bucket.
func (s *State) Anchors() (anchors []string) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, row := range sortedValues(s.incarnations) {
		if row.GetAnchor() != "" {
			anchors = append(anchors, row.GetAnchor())
		}
	}
	return anchors
}

// Claim returns a cache node's last claim on the bucket, or "" if that is from another era, and so perhaps from the
// cluster of which this is a copy.
func (s *State) Claim(cache string, era uint64) string {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if row := s.incarnations[cache]; row.GetEra() == era {
		return row.GetClaim()
	}
	return ""
}
