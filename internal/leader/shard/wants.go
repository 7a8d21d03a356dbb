package shard

import (
	"slices"

	"github.com/quarrylabs/quarry/internal/step"
)

// This file bounds the memory that wants take, here and on the leader. Texts that tasks share here, such as the
// target of a link, are copied for each on the way to the leader and to a builder. So they count for each.

const (
	// MaxTaskBytes bounds the texts of one step: its name, its command, and its inputs' paths and link targets.
	MaxTaskBytes = 128 << 20
	// wantBytes is about what each want takes, besides the task that it may share.
	wantBytes = 40
	// extrasDivisor gives the part of the builds' memory that one build's hints may take, and also its audits.
	extrasDivisor = 16
	// Once wants fill their memory, a build may still have a few, which take the part given by fewWantsDivisor at most.
	fewWantsDivisor = 1024
)

type heldTask struct {
	wants int32
	bytes int64
	payer *account // of the first build to send it to a leader
}

// An account is what the leader holds for one build of one session.
type account struct {
	session *session
	bytes   int64
}

func (a *account) add(bytes int64) { a.bytes, a.session.sent = a.bytes+bytes, a.session.sent+bytes }

// hold counts a new want, unless its task is too large.
func (s *Shard) hold(b *build, task *step.Task) *step.Failure {
	m := &s.memory
	held := m.tasks[task]
	if held.wants++; held.wants == 1 {
		if held.bytes = task.Weight(); held.bytes > MaxTaskBytes && task.TextBytes() > MaxTaskBytes {
			failure := step.Fail(step.LimitExceeded, "the step's command, and the paths and link targets of its inputs, take more than %d MiB", MaxTaskBytes>>20)
			failure.ID = task.ID
			return failure
		}
		m.wants += held.bytes
	}
	m.tasks[task], m.wants, m.count = held, m.wants+wantBytes, m.count+1
	b.wantsBytes += held.bytes
	return nil
}

func (s *Shard) release(b *build, task *step.Task) {
	m := &s.memory
	held := m.tasks[task]
	m.wants, m.count = m.wants-wantBytes, m.count-1
	b.wantsBytes -= held.bytes
	if held.wants--; held.wants > 0 {
		m.tasks[task] = held
		return
	}
	delete(m.tasks, task)
	if held.payer != nil {
		held.payer.add(-held.bytes)
	}
	if m.wants -= held.bytes; s.session != nil {
		s.session.released = append(s.session.released, task)
	}
}

// isFull says whether b must not add to the wants. No eviction frees those, but builders do, whatever evaluations wait for.
// New builds are refused long before, so this is for accepted ones whose generators turn out to make too much.
func (s *Shard) isFull(b *build) bool {
	few := s.isSmall(int64(b.wants.Len())*wantBytes) && b.wantsBytes <= s.config.BuildsBytes/fewWantsDivisor
	return s.memory.wants > min(s.config.BuildsBytes, s.memory.allowance) && !few
}

// price returns what a task would add to the leader's memory.
func (s *Shard) price(task *step.Task) int64 {
	held := s.memory.tasks[task]
	if held.payer != nil && held.payer.session == s.session {
		return 0
	}
	return held.bytes
}

// affords reports whether b may add so much to the leader's memory. A build may hold as much as is left, so that
// large ones leave room for a newcomer. One that is small needs no room, and a task that is larger than all goes alone.
func (s *Shard) affords(b *build, bytes int64) bool {
	return bytes == 0 || s.isSmall(b.account.bytes+bytes) || b.account.bytes < s.memory.allowance-b.account.session.sent
}

func (s *Shard) maySend(b *build) bool {
	return len(b.unsent) == 0 || s.affords(b, s.price(b.unsent[0].Task))
}

// takeWants returns the next of a build's wants for the leader, and their weight.
func (s *Shard) takeWants(b *build) (wants []step.Want, bytes int64) {
	taken := 0
	wants, b.blocked = b.unsent[:0], false
	for _, w := range b.unsent[:min(len(b.unsent), wantsPerTurn)] {
		if current, _ := b.wants.Get(w.ID); current.task == w.Task {
			price := s.price(w.Task)
			if b.blocked = !s.affords(b, price); b.blocked || bytes > wantsPerTurn*bytesPerWant {
				break
			}
			if wants, bytes = append(wants, w), bytes+price; price > 0 {
				held := s.memory.tasks[w.Task]
				held.payer = b.account
				s.memory.tasks[w.Task] = held
				b.account.add(price)
			}
		}
		taken++
	}
	if b.unsent = b.unsent[taken:]; len(b.unsent) == 0 {
		b.unsent = nil
	}
	return slices.Clip(wants), bytes
}

// affordable returns those of a build's audits that the leader has room for.
func (s *Shard) affordable(audits []step.Audit) (kept []step.Audit) {
	room := s.config.BuildsBytes / extrasDivisor
	for _, audit := range audits {
		if bytes := audit.Weight(); bytes <= min(room, MaxTaskBytes) {
			kept, room = append(kept, audit), room-bytes
		}
	}
	return kept
}
