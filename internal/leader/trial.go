package leader

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/leader/shard"
	"github.com/quarrylabs/quarry/internal/step"
)

// An accepted build outlives every scheduler, so one that crashes them would do so for ever. Each scheduler tells
// of its own deaths, and of the builds that it was working on at each: see package blackbox. A build that was at
// work in two is a suspect. Suspects are tried a few at a time, while the others wait and their steps run on, until
// one has been the only suspect at work in so many deaths that it must be their cause.
const (
	suspectDeaths = 2
	// MaxDeaths is how many deaths end a build, if in aloneDeaths of them it was the only suspect.
	MaxDeaths   = 3
	aloneDeaths = 2
	// trialParts is the most groups in which suspects are tried. A death narrows them down to one group.
	trialParts = 16
	// A group's turn outlasts a black box's memory of the group before. It doubles with each further death.
	shortestTurn = 5 * time.Second
	longestTurn  = 40 * time.Second
)

type death struct {
	scheduler string
	marks     []shard.Mark
}

type trial struct {
	deaths []death    // that no culprit explains
	groups [][]*Build // that wait for their turn
	held   map[*Build]bool
	tried  []*Build
	turn   time.Duration
	began  time.Duration // the turn of those that are tried
}

// hearDeaths takes what a scheduler says at the start of each stream.
func (l *Leader) hearDeaths(e *Evaluator, deaths [][]shard.Mark) {
	if slices.EqualFunc(e.deaths, deaths, slices.Equal) {
		return
	}
	e.deaths = deaths
	waiting := slices.Concat(l.trial.groups...)
	l.trial = trial{held: map[*Build]bool{}}
	for _, witness := range l.evaluators {
		for _, marks := range witness.deaths {
			l.trial.deaths = append(l.trial.deaths, death{witness.name, marks})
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
			l.fail(b, step.Fail(step.LimitExceeded, "schedulers crashed or ran out of memory %d times while they worked on this build, and no other build explains that", deaths))
		}
	}
	l.unassigned = append(l.unassigned, waiting...)
	l.holdSuspects(builds)
}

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
// A scheduler that alone keeps dying is itself at fault, unless there is no other.
func (l *Leader) culprit() (shard.Mark, int) {
	counts, alone := l.trial.counts(), map[shard.Mark]int{}
	for _, d := range l.trial.deaths {
		suspects := slices.DeleteFunc(slices.Clone(d.marks), func(mark shard.Mark) bool { return counts[mark] < suspectDeaths })
		if len(suspects) != 1 {
			continue
		}
		mark := suspects[0]
		elsewhere := slices.ContainsFunc(l.trial.deaths, func(other death) bool { return other.scheduler != d.scheduler && slices.Contains(other.marks, mark) })
		if alone[mark]++; alone[mark] >= aloneDeaths && counts[mark] >= MaxDeaths && (elsewhere || len(l.config.Caches.members().Schedulers) <= 1) {
			return mark, counts[mark]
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
	byAge := func(a, b *Build) int { return cmp.Compare(a.handle(), b.handle()) }
	slices.SortFunc(last, byAge)
	// Those that were tried before the cause may have been at work still. So after each death, the order turns round.
	if slices.SortFunc(first, byAge); most%2 == 0 {
		slices.Reverse(first)
	}
	t.groups = append(slices.Collect(slices.Chunk(first, (len(first)+trialParts-1)/trialParts)), last)
	t.turn = min(shortestTurn<<min(most-suspectDeaths, 8), longestTurn)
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
	if len(t.groups) == 0 || l.now-t.began < t.turn {
		return
	}
	if l.now-t.began < longestTurn && slices.ContainsFunc(t.tried, func(b *Build) bool { return b.starting }) {
		return
	}
	t.tried, t.groups, t.began = t.groups[0], t.groups[1:], l.now
	for _, b := range t.tried {
		delete(t.held, b)
	}
	l.unassigned = append(l.unassigned, t.tried...)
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
