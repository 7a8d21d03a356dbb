package sim

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/test/sim/kernel"
)

// A nemesis strikes a cluster. Each fault undoes itself after a while, so they
// overlap, and strike during the recovery from one another.
type nemesis struct {
	*cluster
	beyond bool // of the bounds within which no bytes are lost
	over   bool
}

// A fault is one way to strike.
type fault func(*nemesis)

var faults = []fault{
	(*nemesis).kill, (*nemesis).powerLoss, (*nemesis).powerLossMidway, (*nemesis).blackout, (*nemesis).pause,
	(*nemesis).badDisk, (*nemesis).loseSchedulerDisk, (*nemesis).loseCacheDisk, (*nemesis).rot, (*nemesis).forgetfulMajority,
	(*nemesis).isolate, (*nemesis).partition, (*nemesis).unruly, (*nemesis).jumpClock, (*nemesis).outdateReceipts,
	(*nemesis).silenceHolder, (*nemesis).drainBuilder, (*nemesis).killCell,
}

// later is Schedule for what must not happen once the faults have ended.
func (n *nemesis) later(delay time.Duration, do func()) {
	n.Schedule(delay, func() {
		if !n.over {
			do()
		}
	})
}

// soon is later, after anything from milliseconds to longer than the timeouts for a silent node.
func (n *nemesis) soon(do func()) { n.later(n.Within(30*time.Millisecond<<n.Random.IntN(9)), do) }

func (n *nemesis) victim() *node {
	if leader := n.leader(); leader != nil && n.Chance(4) {
		return leader.node
	}
	return kernel.Pick(n.Kernel, n.nodes)
}

func (n *nemesis) kill() {
	victim := n.victim()
	victim.kill()
	n.soon(victim.start)
}

// killCell ends one cell's epoch, and nothing else.
func (n *nemesis) killCell() {
	if cells, _ := n.running(); len(cells) > 0 {
		c := kernel.Pick(n.Kernel, cells)
		c.After(0, c.end)
	}
}

func (n *nemesis) cutPower(victim *node) {
	victim.losePower()
	n.soon(victim.start)
}

func (n *nemesis) powerLoss() { n.cutPower(n.victim()) }

func (n *nemesis) powerLossMidway() {
	victim := n.victim()
	victim.Fuse(1+n.Random.IntN(40), func() { n.cutPower(victim) })
}

func (n *nemesis) blackout() {
	if n.Chance(2) {
		for _, victim := range n.nodes {
			n.cutPower(victim)
		}
	}
}

func (n *nemesis) pause() {
	process := n.victim().Process
	n.Notef("%s is paused", process.Name)
	process.Pause()
	n.soon(process.Resume)
}

func (n *nemesis) drainBuilder() {
	victim := kernel.Pick(n.Kernel, n.builders)
	n.Notef("%s is drained", victim.Name)
	victim.draining = true
	n.soon(func() { victim.draining = false })
}

func (n *nemesis) badDisk() {
	victim, state := n.victim(), kernel.Pick(n.Kernel, []diskState{slow, full})
	n.Notef("the disk of %s is bad (full: %t)", victim.Name, state == full)
	victim.setDisk(state)
	n.soon(func() { victim.setDisk(healthy) })
}

func (c *cluster) lostSchedulers() (lost []*node) {
	for _, s := range c.schedulers {
		if s.lost {
			lost = append(lost, s.node)
		}
	}
	return lost
}

// minority holds for every list, since none has fewer voters than the first.
func (c *cluster) minority() int { return (c.shape.schedulers - 1) / 2 }

func (n *nemesis) takeSchedulerDisk(victim *scheduler) {
	// Beyond the bounds the witnesses are wiped, and it is they that make up for a scheduler's disk.
	if !n.beyond && (victim.lost || len(n.lostSchedulers()) < n.minority()) {
		empty := n.Chance(2)
		n.checker.schedulerDiskLost = n.checker.schedulerDiskLost || !empty // an empty one costs not even what no user was told
		victim.loseDisk(empty)
		n.soon(victim.start)
	}
}

func (n *nemesis) loseSchedulerDisk() { n.takeSchedulerDisk(kernel.Pick(n.Kernel, n.schedulers)) }

// forgetfulMajority leaves the newest facts with the leader alone, and cuts the leader off.
func (n *nemesis) forgetfulMajority() {
	leader := n.leader()
	if leader == nil {
		return
	}
	followers := slices.DeleteFunc(slices.Clone(n.schedulers), func(s *scheduler) bool { return s == leader })
	for _, laggard := range followers[:n.minority()] {
		n.Notef("%s no longer hears the leader", laggard.Name)
		leader.Cut(laggard.Machine)
	}
	n.later(n.Within(time.Second), func() {
		n.takeSchedulerDisk(followers[len(followers)-1])
		n.cutOff(leader.node)
	})
}

// expendableCache returns a node whose disk can go within the bounds.
func (n *nemesis) expendableCache() *cacheNode {
	if i := slices.IndexFunc(n.caches, func(c *cacheNode) bool { return c.lost }); i >= 0 {
		return n.caches[i]
	}
	return kernel.Pick(n.Kernel, n.caches)
}

func (n *nemesis) loseCacheDisk() {
	victim := n.expendableCache()
	victim.loseDisk(n.Chance(2))
	n.soon(victim.start)
}

// outdateReceipts holds up the builders' reports, and their blobs' third copies, while a cache node loses its disk.
func (n *nemesis) outdateReceipts() {
	third := kernel.Pick(n.Kernel, n.caches)
	n.Notef("builders reach neither the schedulers nor %s", third.Name)
	for _, b := range n.builders {
		b.Cut(third.Machine)
		for _, s := range n.schedulers {
			b.Cut(s.Machine)
		}
	}
	for _, other := range n.caches {
		if n.Chance(2) {
			other.Cut(third.Machine)
		}
	}
	n.later(n.Within(500*time.Millisecond), func() {
		n.loseCacheDisk()
		n.soon(n.Heal)
	})
}

// rot flips a bit in one of a stopped cache node's packs, or cuts the pack short.
func (n *nemesis) rot() {
	const packDir = cacheDir + "/blobs-v3/packs/"
	victim := n.expendableCache()
	fs := syncedPart(victim.fs)
	names, err := fs.List(packDir)
	if n.must(err); len(names) == 0 {
		return
	}
	slices.Sort(names)
	path := packDir + kernel.Pick(n.Kernel, names)
	file, err := fs.Open(path)
	n.must(err)
	info, err := file.Stat()
	if n.must(err); info.Size() == 0 {
		return
	}
	data, place := make([]byte, info.Size()), n.Random.Int64N(info.Size())
	_, err = file.ReadAt(data, 0)
	n.must(err)
	if data[place] ^= 1; n.Chance(2) {
		data = data[:place]
	}
	file, err = fs.Create(path, vfs.WriteCategoryUnspecified)
	n.must(err)
	_, err = file.Write(data)
	n.must(err)
	n.must(file.Sync())
	dir, err := fs.OpenDir(packDir)
	n.must(err)
	n.must(dir.Sync())
	n.Notef("a pack of %s rots", victim.Name)
	victim.lost = true
	victim.swapDisk(fs)
	n.soon(victim.start)
}

func (n *nemesis) cutOff(victim *node) {
	n.Notef("%s is cut off", victim.Name)
	victim.Isolate()
	n.soon(victim.Rejoin)
}

func (n *nemesis) isolate() { n.cutOff(n.victim()) }

func (n *nemesis) partition() {
	var near, far []*kernel.Machine
	for _, each := range n.nodes {
		if n.Chance(3) {
			near = append(near, each.Machine)
		} else {
			far = append(far, each.Machine)
		}
	}
	if n.Chance(2) {
		near, far = far, near
	}
	oneWay := n.Chance(2)
	for _, from := range near {
		n.Notef("%s is on the near side of a partition (one way: %t)", from.Name, oneWay)
		for _, to := range far {
			if from.Cut(to); !oneWay {
				to.Cut(from)
			}
		}
	}
	n.soon(n.Heal)
}

func (n *nemesis) unruly() {
	n.Unruly = !n.Unruly
	n.Notef("the network is unruly: %t", n.Unruly)
}

func (n *nemesis) jumpClock() {
	victim := n.victim()
	victim.Skew, victim.Pace = n.Within(48*time.Hour)-24*time.Hour, kernel.Pick(n.Kernel, []float64{0.5, 0.8, 1, 1.5, 3})
	if slices.ContainsFunc(n.schedulers, func(s *scheduler) bool { return s.node == victim }) {
		n.checker.fastestPace = min(n.checker.fastestPace, victim.Pace)
	}
	n.Notef("the clock of %s jumps to %v, at pace %v", victim.Name, victim.Skew, victim.Pace)
}

// loseBytes takes the disks of several cache nodes at once.
func (n *nemesis) loseBytes() {
	n.checker.bytesLost = true
	for _, i := range n.Random.Perm(len(n.caches))[n.Random.IntN(len(n.caches)-1):] {
		n.caches[i].loseDisk(n.Chance(2))
		n.soon(n.caches[i].start)
	}
}
