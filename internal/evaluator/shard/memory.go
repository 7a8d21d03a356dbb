package shard

import (
	"errors"
	"slices"

	"github.com/quarrylabs/quarry/internal/step"
)

// Nobody waits for memory while holding any. An evaluation can be derived again, so when the budget is
// full one is evicted: first those that rest, the youngest first, and then the one that asks. Its wants stay
// with the leader, and it starts again once they are answered, or sooner if there is room.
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
	revived   []*build                   // they wait for room, in order
	heavy     []*Evaluation              // questions, in order: only the first may hold much
}

type eviction struct {
	evicted  bool  // it has no reason yet to start again
	answered bool  // some of its wants have been since
	revived  bool  // it is in memory.revived
	peak     int64 // the most that it has asked for
}

func (m *memory) charge(e *Evaluation, bytes int64) { m.used, e.bytes = m.used+bytes-e.bytes, bytes }

// pressure counts what eviction cannot free.
func (s *Shard) pressure() float64 {
	bytes := s.memory.wants
	for _, b := range s.memory.revived {
		bytes += b.peak
	}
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
	s.memory.charge(e, bytes)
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
	for _, b := range slices.Backward(s.sorted()) {
		switch e := b.evaluation; {
		case e == nil || s.isSmall(e.bytes):
		case !e.resting:
			first = first && b.handle >= asker
		// It goes on for a tenth more, so that the next growth need not look at every build again.
		case !e.reran && s.memory.used+bytes > limit-limit/10:
			s.detach(b)
			e.task.Stop()
			b.evicted, b.answered = true, b.open() == 0
		}
	}
	return first || s.memory.used+bytes <= limit
}

// revive puts a build without an evaluation in line for one.
func (s *Shard) revive(b *build) {
	if b.guess != nil {
		s.endGuess(b)
		return
	}
	b.evicted, b.revived, s.memory.revived = false, true, append(s.memory.revived, b)
}

// startRevived gives builds all that they needed last time, so that they do not evict each other in turn.
func (s *Shard) startRevived() {
	for m := &s.memory; len(m.revived) > 0; m.revived = m.revived[1:] {
		b := m.revived[0]
		if b.dropped {
			continue
		}
		if !s.makeRoom(b.peak, lastHandle) {
			return
		}
		b.revived = false
		s.start(b)
		b.evaluation.reserved = b.peak
		m.charge(b.evaluation, b.peak)
	}
}
