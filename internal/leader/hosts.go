package leader

import (
	"log/slog"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/message"
)

// This file chooses the scheduler of each cell, and replaces a cell whose host serves it badly.
//
// Evaluation comes in bursts that fill every processor, and needs a heap that takes seconds to collect. Each hop of
// every build would wait for that in a cell on the same scheduler. So in a small group the leader has the cells, and
// the others evaluate. In a large one a third of the schedulers host the cells, and the leader only orders facts.
// A small group shares the cells if an admin has fixed their number above one. See journal/jobs-of-schedulers.md.
//
// All who need a cell can reach the leader, if need be by a relay. So a cell that somebody cannot reach comes there.

const (
	// hostPatience is the silence of a cell, or the lag of its ledger, after which it is replaced. It outlasts a
	// collection of garbage and a slow sync, and a new epoch costs every builder of the cell a new stream.
	hostPatience = 2 * time.Second
	// pausePatience is that silence, if nothing else in its host's process speaks either. It is what a leader gets.
	pausePatience = 700 * time.Millisecond
	// cutPatience is how long a cell may lack a stream to another, or a scheduler or the cache that the leader has.
	// It is above hostPatience, so that a dead host is replaced before those that miss it are blamed.
	cutPatience = 3 * time.Second
	// A scheduler that has lost a cell gets none for a time, which doubles while it loses more. The shortest is long
	// enough for a restart, and the longest lets a host that keeps stalling cost few new epochs.
	shortestBar, longestBar = 15 * time.Second, 8 * time.Minute
	// rehostInterval is the least time between two moves that only even out the schedulers. It is short, since
	// a leader that starts before its followers have caught up takes all cells.
	rehostInterval = time.Second
	// recovery is how long a leader that has inherited builds makes no such move. Their wants are stated again first.
	recovery = 10 * time.Second
	// largeGroup is the fewest schedulers that leave two for each job, beside the leader.
	largeGroup, fewestHosts = 5, 2
	// In such a group one scheduler in hostsPart hosts cells, which is about their part of all the work.
	hostsPart = 3
)

// hosting is what outlasts an epoch.
type hosting struct {
	host      string        // of its present or its coming epoch
	homeUntil time.Duration // it stays with the leader
	watch
}

// A watch is kept over one epoch.
type watch struct {
	heard time.Duration // its last report
	// At caughtUp it had all the facts of the time before. The target is that of that moment.
	caughtUp time.Duration
	target   uint64        // the index of a fact
	gained   time.Duration // when it last told of more facts
	cutFor   time.Duration // for which some peer, owner or the cache has been out of its reach
}

// A bar keeps cells from a scheduler until some time. Its length is remembered for the next.
type bar struct{ until, length time.Duration }

// hosts returns the other schedulers that may get a cell.
func (l *Leader) hosts() []string {
	if l.config.Hosts == nil {
		return nil
	}
	return slices.DeleteFunc(l.config.Hosts(), func(name string) bool { return l.now < l.bars[name].until })
}

func (l *Leader) isSilent(name string) bool {
	return l.config.IsSilent != nil && l.config.IsSilent(name)
}

// IsLargeGroup reports whether hosts of cells evaluate nothing. It counts those that are down too, so that no scheduler
// changes its job because of another's fault.
func IsLargeGroup(members cluster.Members) bool { return len(members.Schedulers) >= largeGroup }

func (l *Leader) isLargeGroup() bool { return IsLargeGroup(l.config.Caches.members()) }

// hostsAmong returns the schedulers that should share the cells, given the others that may. It is never empty.
func (l *Leader) hostsAmong(others []string) []string {
	if !l.isLargeGroup() && l.division.fixed == 0 {
		return []string{l.config.Name}
	} else if !l.isLargeGroup() {
		return append(others, l.config.Name) // last among equals
	}
	// Those that have cells keep the job, unless a move costs nothing. Voters get it first, since commits wait for
	// them too, and since they can see a commit for themselves.
	members, vote := l.config.Caches.members(), 1
	if l.isIdle() {
		vote = 2*len(l.cells.all) + 1
	}
	rank := func(name string) (rank int) {
		if member := members.Find(trust.RoleScheduler, name); member != nil && member.State.Votes() {
			rank = vote
		}
		return rank + 2*l.hostedBeside(-1, name)
	}
	slices.SortStableFunc(others, func(a, b string) int { return rank(b) - rank(a) })
	if wanted := max(len(members.Schedulers)/hostsPart, fewestHosts); len(others) >= wanted {
		return others[:wanted]
	}
	return append(others, l.config.Name)
}

// keepsToCells reports whether another scheduler should evaluate nothing, for the sake of its cells.
func (l *Leader) keepsToCells(name string) bool {
	return l.hostedBeside(-1, name) > 0 && l.isLargeGroup()
}

func (l *Leader) chooseHost(number int) string {
	if l.config.HostFor != nil {
		return l.config.HostFor(number)
	}
	if len(l.cells.all) == 1 || l.now < l.cells.all[number].homeUntil {
		return l.config.Name
	}
	hosts := l.hostsAmong(slices.DeleteFunc(l.hosts(), l.takesNoCell))
	return slices.MinFunc(hosts, func(a, b string) int { return l.hostedBeside(number, a) - l.hostedBeside(number, b) })
}

// takesNoCell reports whether a scheduler is silent, as the last leader may be, or is full of builds. A cell would be
// as slow there as those are, and soon be replaced again.
func (l *Leader) takesNoCell(name string) bool {
	e := l.evaluator(name)
	return l.isSilent(name) || e != nil && e.serves() && e.isFull()
}

// hostedBeside returns how many cells a scheduler has, but for one.
func (l *Leader) hostedBeside(number int, host string) (cells int) {
	for other, c := range l.cells.all {
		if other != number && c.host == host {
			cells++
		}
	}
	return cells
}

// Replace ends an epoch, unless that has ended, and has the cell begin the next. The host calls it when the stream to a
// cell has ended.
func (l *Leader) Replace(epoch message.Epoch) {
	if number := l.cells.numberOf(epoch); number >= 0 {
		l.blameHost(number, "its stream has ended")
	}
}

func (l *Leader) blameHost(number int, why string) {
	c := l.cells.all[number]
	slog.Warn("replacing a cell", "cell", number+1, "scheduler", c.Host, "because", why)
	if last := l.bars[c.Host]; l.now >= last.until {
		length := shortestBar
		if l.now < last.until+longestBar {
			length = min(max(2*last.length, length), longestBar)
		}
		l.bars[c.Host] = bar{l.now + length, length}
	}
	l.replace(number)
}

func (l *Leader) checkHosts() {
	if len(l.cells.all) == 1 && l.cells.all[0].host == l.config.Name {
		return
	}
	whole := !slices.ContainsFunc(l.cells.all, func(c *cell) bool { return !c.spoken })
	for number, c := range l.cells.all {
		if c.stream == nil || c.Host == l.config.Name {
			continue
		}
		if c.spoken && c.summary.Applied >= c.target {
			c.caughtUp, c.target = l.now, l.applied
		}
		cut := whole && c.summary.Peers < len(l.cells.all)-1 || slices.ContainsFunc(c.summary.Unheard, l.isHeard)
		if c.cutFor += TickInterval; !cut && (!c.summary.CacheDown || !l.config.Caches.Writable()) {
			c.cutFor = 0
		}
		// From a host that lives, a cell moves only within the budget.
		mayMove := func(since time.Duration) bool {
			return !l.budget.explains(since, l.now) && l.budget.spend(c.Host, l.now)
		}
		dead := l.now-c.heard >= pausePatience && l.isSilent(c.Host) && !l.budget.excuses(c.heard, l.now)
		switch {
		case dead, l.now-c.heard > hostPatience && mayMove(c.heard):
			l.blameHost(number, "it is silent")
		case l.now-c.caughtUp > hostPatience && !l.lagsLikeAll(c) && mayMove(c.caughtUp):
			l.blameHost(number, "its copy of the ledger lags")
		case c.cutFor > cutPatience && mayMove(l.now-c.cutFor):
			c.homeUntil = l.now + shortestBar
			l.blameHost(number, "not all can reach it")
			whole = false // the other end may stay
		}
	}
	calm := l.now >= l.recoveredAt && !l.budget.isOverloaded(l.now)
	if l.now%rehostInterval == 0 && calm && l.config.HostFor == nil && l.isSteady() {
		l.rehost()
	}
}

// lagsLikeAll reports whether a cell does get on under a loaded leader, and would lag on any other follower too.
// An overloaded farm may record too little to count as busy, but then has many builds.
func (l *Leader) lagsLikeAll(c *cell) bool {
	keepsUp := func(e *Evaluator) bool { return !e.own && e.serves() && e.lag < hostPatience/2 }
	loaded := l.IsBusy() || len(l.builds) > ownBuilds
	return loaded && l.now-c.gained <= hostPatience && !slices.ContainsFunc(l.evaluators, keepsUp)
}

// isHeard reports whether a scheduler speaks to the leader, and so may have the owner of some builds. It goes by
// pulses, as a host does. A slow scheduler can stop those and still report, and all hosts would then seem cut from it.
func (l *Leader) isHeard(name string) bool {
	e := l.evaluator(name)
	return e != nil && e.serves() && l.now-e.heard < hostPatience && e.silentFor == 0
}

// rehost moves one cell whose host should have none, or else one whose host has two more than another. On an idle
// farm it moves all such.
func (l *Leader) rehost() {
	if slices.ContainsFunc(l.hosts(), l.isSilent) { // it may only have stalled, and its cells would move twice
		return
	}
	hosts := l.hostsAmong(l.hosts())
	for _, evening := range []bool{false, true} {
		for number, c := range l.cells.all {
			better := l.chooseHost(number)
			uneven := evening && l.hostedBeside(number, better) < l.hostedBeside(number, c.Host)
			if c.stream == nil || better == c.Host || slices.Contains(hosts, c.Host) && !uneven {
				continue
			}
			slog.Info("moving a cell", "cell", number+1, "from", c.Host, "to", better)
			if l.replace(number); !l.isIdle() {
				return
			}
		}
	}
}
