package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/test/sim/kernel"
)

func TestStormsOfMovingPartitions(t *testing.T) { runStorms(t, seedsOver(2), splitStorm) }

func TestStormsOfRottingLogs(t *testing.T) { runStorms(t, seedsOver(6), rotStorm) }

func TestStormsOfUnmountedVolumes(t *testing.T) { runStorms(t, seedsOver(10), unmountedStorm) }

// These seeds once left a majority that needed the vote of a forked scheduler. Any change can lead a seed
// elsewhere, so TestForkedSchedulerKeepsItsVote in package replica stages that.
func TestStormsThatNeedAForkedScheduler(t *testing.T) {
	seeds := []uint64{1000608, 1031289, 1040862, 1100670, 1112670, 1220587, 1231463, 1231849, 1240759, 1251419}
	eachSeed(t, 0, uint64(len(seeds)), func(i uint64) error {
		if err := simulate(seeds[i], transcript(), splitStorm); err != nil {
			t.Errorf("seed %d: %v", seeds[i], err)
		}
		return nil
	})
}

// Each of these seeds once forked the ledger. journal/old-disks.md says how, and founders_test.go in package replica stages each cause.
func TestMovingPartitionsThatOnceForked(t *testing.T) {
	for _, seed := range []uint64{1051904, 1111922, 1121146, 1121690, 1170871, 1220445} {
		if err := simulate(seed, transcript(), splitStorm); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// With these seeds, a wiped cache node once got its blobs back from a draining one that nobody else could reach.
// TestASilentNodeIsNotRemovedUntilWhatAWipedOneRecoveredHasSpread stages that.
func TestRemovalInAMovingPartitionLeavesTwoCopies(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{1161934, 1190177} {
		if err := simulate(seed, transcript(), splitStorm); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// A scheduler and a cache node forget a build, with a sign of that, and join two that never heard of it.
func TestDisksWithASignMakeNoMajority(t *testing.T) {
	t.Parallel()
	for _, how := range []loss{emptied, copied, overwritten} {
		play(t, 1, usual, func(c *cluster) {
			build := func() { c.expect(c.order(c.workload.around(c.workload.steady, source), false), succeeded) }
			isolate := func(far []*node) {
				isFar := func(m *kernel.Machine) bool {
					return slices.ContainsFunc(far, func(n *node) bool { return n.Machine == m })
				}
				c.Heal()
				c.CutWhere(func(from, to *kernel.Machine) bool { return isFar(from) != isFar(to) })
			}
			build()
			c.wait(time.Second)
			followers := slices.DeleteFunc(slices.Clone(c.schedulers), func(s *scheduler) bool { return s == c.leader() })
			behind, victims := []*node{followers[0].node, c.caches[0].node}, []*node{followers[1].node, c.caches[1].node}
			for _, n := range victims {
				n.backUp()
			}
			isolate(behind)
			build()
			isolate(slices.Concat(behind, victims))
			for _, n := range victims {
				n.lose(how)
				n.start()
			}
			c.wait(2 * time.Minute)
			c.demand(c.leader() == nil, "there is a leader, beside disks that were %s", how)
			c.restore()
			build()
		})
	}
}

// Two schedulers and a witness start before their volumes are mounted. The others in reach missed a build.
func TestAWitnessWithoutItsDiskVouchesForNothing(t *testing.T) {
	t.Parallel()
	play(t, 1, usual, func(c *cluster) {
		build := func() { c.expect(c.order(c.workload.around(c.workload.steady, source), false), succeeded) }
		build()
		c.wait(time.Second)
		followers := slices.DeleteFunc(slices.Clone(c.schedulers), func(s *scheduler) bool { return s == c.leader() })
		followers[0].Isolate()
		c.caches[0].Isolate()
		build()
		var volumes []*vfs.MemFS
		unmounted := []*node{c.leader().node, followers[1].node, c.caches[1].node}
		for _, n := range unmounted {
			n.losePower()
			n.lost = true
			volumes = append(volumes, n.fs)
			n.swapDisk(vfs.NewCrashableMem())
			n.start()
		}
		c.Heal()
		c.caches[2].Isolate()
		c.wait(2 * time.Minute)
		c.demand(c.leader() == nil, "there is a leader, though no node in reach knows the last build")
		for i, n := range unmounted {
			n.swapDisk(volumes[i])
		}
		c.restore()
		build()
	})
}
