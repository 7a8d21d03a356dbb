package replica_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var seeds = flag.Uint64("seeds", 12, "how many random histories to run")

// A storm strikes a group with faults that stay within the promise.
type storm struct {
	*group
	lost       []*node // lost their disks, and are not yet synced again
	oldImages  map[*node]*vfs.MemFS
	witnessFS  *vfs.MemFS // of the one witness that fails
	oldWitness *vfs.MemFS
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
		if old := s.oldImages[n]; old != nil {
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
	if !slices.Contains(s.lost, n) {
		if len(s.lost) == (len(s.nodes)-1)/2 {
			return
		}
		s.lost = append(s.lost, n)
	}
	n.restartOn(fs)
}

func TestRandomFaults(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			size, logBytes := []int{3, 5, 3, 4, 3, 2}[seed%6], []uint64{shortLog, longLog}[seed/6%2]
			s := &storm{
				group:     newGroup(t, size, seed, logBytes),
				oldImages: map[*node]*vfs.MemFS{}, witnessFS: vfs.NewCrashableMem(), oldWitness: vfs.NewCrashableMem(),
			}
			s.openWitness(0, s.witnessFS)
			s.leaderAmong(s.nodes).record(1)
			s.run(20)
			s.unruly = true
			for range 1500 {
				s.lost = slices.DeleteFunc(s.lost, (*node).synced)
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
				}
				s.run(1)
			}
			s.converge()
			t.Logf("%d of %d results confirmed, under %d leaders", len(s.confirmed), s.results, len(s.leaders))
		})
	}
}
