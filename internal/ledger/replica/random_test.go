package replica_test

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/ledger/ledgertest"
	"github.com/quarrylabs/quarry/internal/ledger/replica"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
)

var seeds = flag.Uint64("seeds", 12, "how many random histories to run")

// A storm strikes a group with faults that stay within the promise.
type storm struct {
	*group
	lost       []*node // lost their disks, and are not yet synced again
	oldImages  map[*node]*vfs.MemFS
	witnessFS  *vfs.MemFS // of the one witness that fails
	oldWitness *vfs.MemFS
	voters     map[uint64]int // by revision, the fewest in any list that was proposed
}

func (s *storm) strike() {
	n := s.nodes[s.random.IntN(len(s.nodes))]
	switch s.random.IntN(14) {
	case 0:
		n.crash()
	case 1, 2:
		s.each((*node).start)
	case 3:
		n.paused = !n.paused && n.replica != nil
	case 4, 5:
		n.side = 1 - n.side
	case 6:
		s.each(func(n *node) { n.side, n.paused = 0, false })
	case 7:
		s.oldImages[n] = n.image()
	case 8, 9:
		s.loseDisk(n, vfs.NewCrashableMem())
	case 10:
		if old := s.oldImages[n]; old != nil && s.applied == nil {
			s.loseDisk(n, old.CrashClone(vfs.CrashCloneCfg{}))
		}
	case 11:
		s.witnesses[0] = nil
	case 12:
		s.witnessFS, s.oldWitness = s.oldWitness, s.witnessFS.CrashClone(vfs.CrashCloneCfg{})
		s.openWitness(0, s.witnessFS)
	case 13:
		if s.random.IntN(4) == 0 {
			s.each((*node).crash)
		}
	}
}

func (s *storm) loseDisk(n *node, fs *vfs.MemFS) {
	if !slices.Contains(s.lost, n) && !n.retired() {
		if len(s.lost) >= s.minority() {
			return
		}
		s.lost = append(s.lost, n)
	}
	n.restartOn(fs)
}

// minority is how many disks may be lost at once, under the list in force and any that may follow it.
func (s *storm) minority() int {
	voters := len(s.newest().Voters())
	return (min(voters, cmp.Or(s.voters[s.newest().Revision+1], voters)) - 1) / 2
}

// meddle has a leader add or remove a member, or hand over.
func (s *storm) meddle(leader *node) {
	var edit func(*cluster.Members) error
	members := leader.replica.Members()
	pick := func(from []cluster.Member) string { return from[s.random.IntN(len(from))].Name }
	switch draw := s.random.IntN(8); {
	case draw == 0:
		leader.input(func(r *replica.Replica) { r.Election.HandOver() })
		return
	case draw < 3 && len(members.Witnesses) <= 3+s.random.IntN(3) && len(members.Caches) < 7:
		edit = ledgertest.AddCache(len(s.witnesses))
	case draw < 3:
		edit = ledgertest.Remove(pick(members.Caches))
	case len(members.Schedulers) <= 2+s.random.IntN(4):
		edit = ledgertest.AddScheduler(len(s.nodes))
	default:
		edit = ledgertest.Remove(pick(members.Schedulers))
	}
	next, err := members.Next(edit)
	if voters := len(next.Voters()); err == nil && len(s.lost) <= (voters-1)/2 && leader.offer(edit) == nil {
		s.voters[next.Revision] = min(voters, cmp.Or(s.voters[next.Revision], voters))
	}
}

func TestRandomFaults(t *testing.T) { runStorms(t, 1500, false) }

func TestRandomFaultsWhileMembersChange(t *testing.T) { runStorms(t, 2500, true) }

// Disks are lost here, but never unseen, so all that any node has applied must last.
func TestRandomFaultsWhileHostsSeeCommitsForThemselves(t *testing.T) {
	runStorms(t, 1000, true, func(g *group) {
		g.applied = map[int]uint64{}
		g.leaderAmong(g.nodes).postCells(g.nodes...)
	})
}

func runStorms(t *testing.T, ticks int, changing bool, preparations ...func(*group)) {
	if *seeds == 0 {
		t.Fatal("a run of no seeds checks nothing")
	}
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			size, logBytes := []int{3, 5, 3, 4, 3, 2}[seed%6], []uint64{shortLog, longLog}[seed/6%2]
			s := &storm{
				group:  newGroup(t, size, seed, logBytes),
				voters: map[uint64]int{}, oldImages: map[*node]*vfs.MemFS{}, witnessFS: vfs.NewCrashableMem(), oldWitness: vfs.NewCrashableMem(),
			}
			s.openWitness(0, s.witnessFS)
			s.leaderAmong(s.nodes).record(1)
			s.run(20)
			for _, prepare := range preparations {
				prepare(s.group)
			}
			s.unruly = true
			for range ticks {
				s.lost = slices.DeleteFunc(s.lost, func(n *node) bool { return n.synced() || n.retired() })
				for s.random.IntN(12) == 0 {
					s.strike()
				}
				for _, n := range s.nodes {
					if n.leads() && s.random.IntN(3) == 0 {
						n.propose()
					}
					if n.leads() && s.random.IntN(8) == 0 {
						n.confirm()
					}
					if changing && n.leads() && s.random.IntN(6) == 0 {
						s.meddle(n)
					}
				}
				s.run(1)
			}
			s.converge()
			t.Logf("%d of %d results confirmed, under %d leaders and %d lists", len(s.confirmed), s.results, len(s.leaders), len(s.lists))
		})
	}
}
