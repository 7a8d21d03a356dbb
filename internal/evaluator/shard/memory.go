package shard

import (
	"cmp"
	"errors"
	"slices"

	"github.com/quarrylabs/quarry/internal/step"
)

// The line keeps the budget from filling, unless builds are dormant, or take more than it has kept back. Then an
// evaluation is evicted, since it can be derived again: first those that are dormant, then those that rest, the lowest
// priority and the youngest first, and then the one that asks. Its wants stay in the cells, and it joins the line once
// they are answered, or sooner if there is room.
//
// Evaluations that hold little are never evicted, so large builds cannot stop small ones. Nor is the
// oldest of those that are awake, so all end.
func (s *Shard) isSmall(bytes int64) bool { return bytes <= s.config.BuildsBytes>>16 }

var errNoRoom = errors.New("other builds fill the scheduler's memory")

type memory struct {
	used      int64                      // by evaluations, those for questions too
	wants     int64                      // by unanswered wants
	count     int                        // of those
	tasks     map[*step.Task]*heldTask   // that some want or group holds
	groups    map[*step.Group]*heldGroup // that some build waits for
	steps     step.Table[*heldStep]      // the identities of those tasks
	serial    uint64                     // of the last of those, or of the last group
	allowance int64                      // of the leader's memory, as it last said
	heavy     []*Evaluation              // questions, in order: only the first may hold much
}

type eviction struct {
	evicted  bool  // it has no reason yet to start again
	answered bool  // some of its wants have been since
	peak     int64 // the most that it has asked for
	needs    int64 // its part of line.peaks
}

func (s *Shard) charge(e *Evaluation, bytes int64) {
	if s.memory.used, e.bytes = s.memory.used+bytes-e.bytes, bytes; e.build != nil {
		s.recount(e.build)
	}
}

// pressure counts what eviction cannot free, and what evicted builds need, unless they only wait for builders.
func (s *Shard) pressure() float64 {
	bytes := s.memory.wants + s.line.peaks*int64(count(!s.line.stuck))
	return max(float64(bytes)/float64(s.config.BuildsBytes), float64(s.memory.wants)/float64(s.memory.allowance))
}

// occupy lets an evaluation hold that much, or returns errNoRoom.
func (s *Shard) occupy(e *Evaluation, bytes int64) error {
	b := e.build
	e.asked, b.peak, bytes = bytes, max(b.peak, bytes), max(bytes, e.reserved)
	if b.guess != nil && float64(s.memory.used+bytes-e.bytes) > roomForGuesses*float64(s.config.BuildsBytes) {
		return errNoRoom
	}
	if growth := bytes - e.bytes; growth > 0 && !s.isSmall(bytes) && !s.makeRoom(growth, b.handle) && !e.reran {
		return errNoRoom
	}
	b.quiet = 0
	s.charge(e, bytes)
	s.advance()
	return nil
}

// lastHandle comes after that of every build.
const lastHandle = ^Handle(0)

// makeRoom evicts resting builds. It reports whether there is room then, or no large build before asker is awake.
func (s *Shard) makeRoom(bytes int64, asker Handle) bool {
	limit := s.config.BuildsBytes
	if s.memory.used+bytes <= limit {
		return true
	}
	first := true
	var resting []*build
	for _, b := range s.builds {
		switch e := b.evaluation; {
		case e == nil || s.isSmall(e.bytes):
		case !e.resting:
			first = first && b.handle >= asker
		case !e.reran:
			resting = append(resting, b)
		}
	}
	slices.SortFunc(resting, func(a, b *build) int {
		return cmp.Or(count(b.isDormant())-count(a.isDormant()), cmp.Compare(a.priority(), b.priority()), byAge(b, a))
	})
	// It goes on for a tenth more, so that the next growth need not look at every build again.
	for ; len(resting) > 0 && s.memory.used+bytes > limit-limit/10; resting = resting[1:] {
		b := resting[0]
		b.evaluation.task.Stop()
		s.detach(b)
		b.evicted, b.answered = !b.inLine, b.open() == 0
		s.evictions += uint64(count(!b.inLine))
	}
	return first || s.memory.used+bytes <= limit
}

// revive puts a build without an evaluation in line for one.
func (s *Shard) revive(b *build) {
	switch b.evicted = false; {
	case b.guess != nil:
		s.endGuess(b)
	case !b.large && !b.inLine && s.isSmall(b.peak):
		s.start(b)
	default:
		s.line.join(b)
		s.line.peaks, b.needs = s.line.peaks+b.peak-b.needs, b.peak
	}
}
