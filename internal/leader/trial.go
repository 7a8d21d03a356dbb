package leader

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/evaluator/shard"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
)

// An accepted build outlives every scheduler, so one that crashes them would do so for ever. Each scheduler tells
// of its own deaths, and of the builds that it was working on at each: see package blackbox. A build that was at
// work in two is a suspect. Suspects are tried a few at a time, while the others wait and their steps run on.
//
// Being at work in a death proves nothing, since a busy cluster always has such builds. So only deaths in which
// no other build was at work count against one, and one of those must have followed the start of its turn.
const (
	suspectDeaths = 2
	// MaxDeaths is the fewest deaths that end a build. From so many on, all other builds wait while the first suspect has its turn.
	MaxDeaths = 3
	// trialParts is the most groups in which suspects are tried. A death narrows them down to one group.
	trialParts = 16
	// A group's turn outlasts a black box's memory of the group before. It doubles with each further death, up to longestTurn.
	// It goes on while they have not come to rest, up to a patience that doubles likewise.
	shortestTurn     = 5 * time.Second
	longestTurn      = 40 * time.Second
	shortestPatience = 40 * time.Second
	maxDoublings     = 8
)

type death struct {
	scheduler string
	marks     []shard.Mark // the builds that were at work
	inTurn    bool         // of one of them
}

type trial struct {
	deaths         []death         // that no culprit explains
	groups         [][]*Build      // that wait for their turn
	held           map[*Build]bool // builds that get no evaluator until their turn
	alone          *Build          // all others are held until its turn has ended
	tried          []*Build        // the group whose turn it is
	turn, patience time.Duration   // the least and the most time that this group gets
	began          time.Duration   // the turn of those that are tried
	// accused is the last build to be tried by itself, for one patience. It may take that long to do harm.
	accused      shard.Mark
	accusedUntil time.Duration
}

func (t *trial) holds(b *Build) bool { return t.held[b] || t.alone != nil && t.alone != b }

// hearDeaths takes what a scheduler says at the start of each stream.
func (l *Leader) hearDeaths(e *Evaluator, deaths [][]shard.Mark) {
	if slices.EqualFunc(e.deaths, deaths, slices.Equal) {
		return
	}
	e.deaths = deaths
	l.releaseHeld()
	l.trial = trial{held: map[*Build]bool{}}
	for _, witness := range l.evaluators {
		for _, marks := range witness.deaths {
			inTurn := len(marks) > 0 && marks[0] == shard.InTurn
			if inTurn {
				marks = marks[1:]
			}
			l.trial.deaths = append(l.trial.deaths, death{witness.name, marks, inTurn})
		}
	}
	builds := map[shard.Mark]*Build{}
	for _, b := range l.builds {
		if !b.finishing {
			builds[shard.MarkOf(b.Record)] = b
		}
	}
	for mark, deaths := l.culprit(); deaths > 0; mark, deaths = l.culprit() {
		l.trial.deaths = slices.DeleteFunc(l.trial.deaths, func(d death) bool { return slices.Contains(d.marks, mark) })
		if b := builds[mark]; b != nil {
			slog.Error("ending a build under which schedulers keep dying", "build", b.Record.GetId(), "deaths", deaths)
			delete(builds, mark)
			b.release()
			l.fail(b, shard.Conviction(deaths))
		}
	}
	l.holdSuspects(builds)
}

// releaseHeld puts in line all that are held. Those that still are when they come first stay without an evaluator.
func (l *Leader) releaseHeld() {
	var held []*Build
	for _, b := range l.builds {
		if l.trial.holds(b) {
			held = append(held, b)
		}
	}
	slices.SortFunc(held, byAge)
	l.unassigned = append(l.unassigned, held...)
}

func byAge(a, b *Build) int { return cmp.Compare(a.handle(), b.handle()) }

func (t *trial) counts() map[shard.Mark]int {
	counts := map[shard.Mark]int{}
	for _, d := range t.deaths {
		for _, mark := range d.marks {
			counts[mark]++
		}
	}
	return counts
}

// culprit returns a build that must end, or has, and its deaths; or else 0 deaths.
// A scheduler that alone keeps dying is itself at fault, unless it is the only voter: the others may be stopped for good.
func (l *Leader) culprit() (shard.Mark, int) {
	counts, deaths := l.trial.counts(), l.trial.deaths
	for _, d := range deaths {
		if !d.inTurn || len(d.marks) != 1 || counts[d.marks[0]] < MaxDeaths {
			continue
		}
		otherVoter := slices.ContainsFunc(l.config.Caches.members().Voters(), func(m cluster.Member) bool { return m.Name != d.scheduler })
		if !otherVoter || slices.ContainsFunc(deaths, func(other death) bool {
			return other.scheduler != d.scheduler && slices.Equal(other.marks, d.marks)
		}) {
			return d.marks[0], counts[d.marks[0]]
		}
	}
	return 0, 0
}

// holdSuspects begins a trial of the builds that were at work in the most deaths. All that were in fewer come last, together.
func (l *Leader) holdSuspects(builds map[shard.Mark]*Build) {
	t, counts, most := &l.trial, l.trial.counts(), 0
	for mark := range builds {
		most = max(most, counts[mark])
	}
	if most < suspectDeaths {
		return
	}
	var first, last []*Build
	for mark, b := range builds {
		if counts[mark] == most {
			first = append(first, b)
		} else if counts[mark] > 0 {
			last = append(last, b)
		}
	}
	slices.SortFunc(last, byAge)
	// Those that were tried before the cause may have been at work still. So after each death, the order turns round.
	if slices.SortFunc(first, byAge); most%2 == 0 {
		slices.Reverse(first)
	}
	t.groups = append(slices.Collect(slices.Chunk(first, (len(first)+trialParts-1)/trialParts)), last)
	doublings := min(most-suspectDeaths, maxDoublings)
	t.turn, t.patience = min(shortestTurn<<doublings, longestTurn), shortestPatience<<doublings
	if len(first) == 1 && most >= MaxDeaths {
		t.alone = first[0]
		for _, e := range l.evaluators {
			if e.connection != nil {
				for _, b := range e.sorted() {
					b.release()
				}
			}
		}
		// If it is sound, it must keep out of the next death, or the other suspects would never overtake it.
		if slices.ContainsFunc(last, func(b *Build) bool { return counts[shard.MarkOf(b.Record)] >= suspectDeaths }) {
			t.groups = [][]*Build{first, nil, last, first}
		}
	}
	for _, b := range slices.Concat(first, last) {
		b.release()
		t.held[b] = true
	}
	// The first waits too, for schedulers that are starting again and have more to tell.
	t.began = l.now - t.turn + shortestTurn
}

// tryNext gives the next group its turn, once the last has done no harm.
func (l *Leader) tryNext() {
	t := &l.trial
	if l.now >= t.accusedUntil {
		t.accused = 0
	}
	if len(t.groups) == 0 || l.now-t.began < t.turn {
		return
	}
	if l.now-t.began < t.patience && slices.ContainsFunc(t.tried, func(b *Build) bool { return b.starting }) {
		return
	}
	if t.alone != nil && t.tried != nil {
		l.releaseHeld()
		if len(t.groups) > 1 { // it has a second turn
			t.alone.release()
			t.held[t.alone] = true
		}
		t.alone = nil
	}
	t.tried, t.groups, t.began = t.groups[0], t.groups[1:], l.now
	for _, b := range t.tried {
		delete(t.held, b)
	}
	if l.unassigned = append(l.unassigned, t.tried...); len(t.tried) == 1 {
		t.accused, t.accusedUntil = shard.MarkOf(t.tried[0].Record), l.now+t.patience
	}
}

// diedUnder counts the deaths of a scheduler in which a build was at work.
func (e *Evaluator) diedUnder(b *Build) (deaths int) {
	for _, marks := range e.deaths {
		if _, found := slices.BinarySearch(marks, shard.MarkOf(b.Record)); found {
			deaths++
		}
	}
	return deaths
}
