package sim

import (
	"fmt"
	"slices"
	"time"

	config "github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/test/sim/kernel"
)

// A splitter keeps a cluster partitioned throughout, and moves the cut. Nothing heals in between, so what
// one side has missed stays missed. A site is the scheduler and the cache node of one number: they are
// on one side, lose their disks together, and are replaced together.
type splitter struct {
	*nemesis
	// long lets a cut outlast every timeout. Disks are then never rolled back unseen, which would be the one case.
	long     bool
	rot      bool         // strikes schedulers' logs, in place of any other loss
	far      map[int]bool // by site; the users are near
	severed  func(from, to *kernel.Machine) bool
	replaced int
	starved  time.Duration // for how long, in all, the cuts were beyond the bounds
	settled  func() bool   // whether the last replacement is complete
}

// splitStorm is the random script for partitions that move, with lost disks and replacements inside them.
func splitStorm(c *cluster) { split(c, false) }

// rotStorm is a splitStorm of long cuts, in which schedulers' logs rot.
func rotStorm(c *cluster) { split(c, true) }

func split(c *cluster, rot bool) {
	shape := randomShape(c)
	shape.schedulers, c.spareCaches = kernel.Pick(c.Kernel, []int{3, 3, 5}), 2
	c.found(shape)
	s := &splitter{nemesis: &nemesis{cluster: c}, long: c.Chance(2) || rot, rot: rot, settled: func() bool { return true }}
	s.watchBounds()
	c.OnMachine = func(*kernel.Machine) { c.Schedule(0, s.cut) }
	for phase := range 2 + c.Random.IntN(3) {
		s.backUp()
		s.move(phase)
		s.hold(phase)
	}
	s.over, c.OnMachine = true, nil
	s.connectMajority()
	c.awaitBuilds(10 * time.Minute)
	c.restore()
	c.await("the replacement", 2*time.Minute, s.settled)
	c.conclude()
}

// watchBounds excuses failures once a leader has been cut off from the builders, or two cache nodes have been
// out of their reach or lost, for about as long as a builder waits.
func (s *splitter) watchBounds() {
	const look = time.Second
	away := slices.DeleteFunc(slices.Clone(s.caches), func(n *cacheNode) bool { return !n.listed() || !n.lost && !s.isFar(n.Machine) })
	if leader := s.leader(); len(away) > 1 || leader != nil && s.isFar(leader.Machine) {
		s.starved += look
	}
	if s.starved >= builderPatience-2*look {
		s.checker.outage = true
		s.checker.tally["runs with an outage"]++
	} else if !s.over {
		s.Schedule(look, s.watchBounds)
	}
}

// site returns the nodes of a site, be they members or not.
func (s *splitter) site(number int) (nodes []*node) {
	if number < len(s.everyScheduler) {
		nodes = append(nodes, s.everyScheduler[number].node)
	}
	if number < len(s.caches) {
		nodes = append(nodes, s.caches[number].node)
	}
	return nodes
}

func (s *splitter) sites() int { return max(s.shape.schedulers, s.shape.caches) + s.spareCaches }

func (s *splitter) backUp() {
	for number := range s.sites() {
		for _, n := range s.site(number) {
			if !s.Chance(4) {
				n.backUp()
			}
		}
	}
}

// move draws the next cut. Mostly the sides swap, but for a site that loses its disks and joins those who were cut off.
func (s *splitter) move(phase int) {
	last, victim := s.far, s.Random.IntN(s.shape.schedulers)
	s.far = map[int]bool{}
	switch {
	case phase == 0 || s.Chance(4):
		for _, number := range s.Random.Perm(s.shape.schedulers)[:1+s.Random.IntN(s.minority())] {
			s.far[number] = true
		}
	default:
		for tries := 0; last[victim] && tries < 3; tries++ {
			victim = s.Random.IntN(s.shape.schedulers)
		}
		for number := range s.sites() {
			s.far[number] = !last[number] && number != victim && !s.retired(number)
		}
	}
	if phase > 0 {
		for number := range s.sites() {
			if number == victim && !s.Chance(5) || s.retired(number) && s.Chance(2) || s.Chance(8) {
				s.loseDisks(number)
			}
		}
	}
	s.drawLinks()
	s.cut()
}

func (s *splitter) retired(number int) bool {
	return slices.Contains(s.members().Retired, config.NodeName(trust.RoleScheduler, number))
}

// drawLinks chooses which of the links between the sides are cut.
func (s *splitter) drawLinks() {
	kind := kernel.Pick(s.Kernel, []string{"whole", "whole", "whole", "whole", "whole", "outward", "inward", "partial"})
	var far []int
	for number := range s.sites() {
		if s.far[number] {
			far = append(far, number+1)
		}
	}
	s.Notef("the cut moves: sites %v are far, and it is %s", far, kind)
	sound := map[[2]*kernel.Machine]bool{}
	s.severed = func(from, to *kernel.Machine) bool {
		if s.isFar(from) == s.isFar(to) {
			return false
		}
		link := [2]*kernel.Machine{from, to}
		if _, drawn := sound[link]; !drawn {
			sound[link] = kind == "outward" && s.isFar(from) || kind == "inward" && s.isFar(to) || kind == "partial" && s.Chance(3)
		}
		return !sound[link]
	}
}

func (s *splitter) isFar(m *kernel.Machine) bool {
	for number := range s.sites() {
		if s.far[number] && slices.ContainsFunc(s.site(number), func(n *node) bool { return n.Machine == m }) {
			return true
		}
	}
	return false
}

func (s *splitter) cut() {
	if !s.over {
		s.Heal()
		s.CutWhere(s.severed)
	}
}

// loseDisks takes those of a site's disks that the bounds allow. What was removed from the cluster may lose any.
func (s *splitter) loseDisks(number int) {
	how := kernel.Pick(s.Kernel, []loss{emptied, copied, overwritten})
	if !s.long && !s.Chance(3) {
		how = rolledBackUnseen
	}
	if number < len(s.everyScheduler) {
		victim := s.everyScheduler[number]
		if s.retired(number) || victim.lost || len(s.lostSchedulers()) < s.minority() {
			s.checker.schedulerDiskLost = s.checker.schedulerDiskLost || how == rolledBackUnseen
			victim.lose(s.withSign(victim.node, how))
			victim.start()
		}
	}
	if number < len(s.caches) {
		victim := s.caches[number]
		member := victim.listed()
		if !member && slices.Contains(s.members().Retired, victim.Name) ||
			member && !slices.ContainsFunc(s.caches, func(n *cacheNode) bool { return n.lost && n != victim }) {
			victim.lose(how)
			victim.lost = member
			victim.start()
		}
	}
}

// withSign keeps the one case out of a long storm. A machine that has lost power has no bookmark until
// its scheduler runs above doubt, so a backup that overwrites its disk before then is rolled back unseen.
func (s *splitter) withSign(n *node, how loss) loss {
	if s.rot {
		return rotted
	}
	if s.long && how == overwritten && n.machine.Recall().Term == 0 {
		return copied
	}
	return how
}

// hold keeps the cut for a while, under builds, and perhaps replaces a far site.
func (s *splitter) hold(phase int) {
	length := 1500*time.Millisecond + s.Within(time.Second)
	if s.long && phase%2 == 1 && !s.Chance(4) {
		length += 45*time.Second + s.Within(20*time.Second)
	} else if s.long {
		length += s.Within(3 * time.Second)
	}
	for i := range 1 + s.Random.IntN(2) {
		o := &order{user: "user", key: fmt.Sprint(phase, "-", i), recipe: s.workload.randomRecipe()}
		s.Schedule(s.Within(time.Second), func() { s.users.build(o) })
	}
	if s.Chance(3) {
		victim := s.victim()
		s.later(s.Within(length), func() { s.cutPower(victim) })
	}
	for _, number := range s.Random.Perm(s.shape.schedulers) {
		if s.far[number] && !s.retired(number) && s.replaced < s.spareCaches && s.settled() && s.Chance(2) {
			s.replace(number)
			break
		}
	}
	s.wait(length)
}

func (s *splitter) replace(number int) {
	s.Notef("site %d is to be replaced", number+1)
	s.checker.tally["replacements"]++
	changes := []change{addScheduler(s.shape.schedulers + s.replaced), removeScheduler(number)}
	if name := config.NodeName(trust.RoleCache, number); number < s.shape.caches {
		changes = append(changes, addCache(len(s.caches)-s.spareCaches+s.replaced), setCacheState(name, config.Leaving), removeCache(name))
	}
	s.replaced++
	s.settled = s.operate(changes...)
}
