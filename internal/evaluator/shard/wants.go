package shard

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/step"
)

// This file bounds the memory that wants take, here and in the cells. Texts that tasks share here, such as the
// target of a link, are copied for each on the way to a cell and to a builder. So they count for each.

const (
	// MaxTaskBytes bounds the texts of one step: its name, its command, and its inputs' paths and link targets.
	MaxTaskBytes = 128 << 20
	// wantBytes is about what each want takes, besides its page and the task that it may share. Half is for
	// its place in the index that the leader keeps while clients follow the build.
	wantBytes = 48
	// extrasDivisor gives the part of the builds' memory that one build's hints may take, and also its audits.
	extrasDivisor = 16
	// Once wants fill their memory, a build may still have a few, which take the part given by fewWantsDivisor at most.
	fewWantsDivisor = 1024
)

// A heldStep is an identity that some build wants.
type heldStep struct {
	id     step.ID
	serial uint64    // from 1, and never used again
	tasks  int       // that are held for it; nearly always one
	latest *heldTask // one of those, or nil
	groups []groupPlace
}

// Identity implements step.Identified.
func (h *heldStep) Identity() *step.ID { return &h.id }

// number returns the serial, or for nil one that no step has.
func (h *heldStep) number() uint64 {
	if h == nil {
		return 0
	}
	return h.serial
}

type unsentWant struct {
	held      *heldTask
	remaining time.Duration
	absentAt  uint64
}

type heldTask struct {
	task  *step.Task
	step  *heldStep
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

// hold counts a new want, unless its task is too large. shared is the task's step, if that is held.
func (s *Shard) hold(b *build, task *step.Task, shared *heldStep) (*heldTask, *step.Failure) {
	m := &s.memory
	if m.find(task, shared) == nil && task.TextBytes() > MaxTaskBytes {
		const text = "the step's command, and the paths and link targets of its inputs, take more than %d MiB"
		failure := step.Fail(step.LimitExceeded, text, MaxTaskBytes>>20)
		failure.ID = task.ID
		return nil, failure
	}
	held := m.keep(task, shared)
	m.wants, m.count = m.wants+wantBytes, m.count+1
	b.wantsBytes += held.bytes
	return held, nil
}

// keep holds a task once more, for a want or a group. letGo undoes that.
func (m *memory) keep(task *step.Task, shared *heldStep) *heldTask {
	held := m.find(task, shared)
	if held == nil {
		if shared == nil {
			m.serial++
			shared = &heldStep{id: task.ID, serial: m.serial}
			m.steps.Put(shared)
		}
		held = &heldTask{task: task, step: shared, bytes: task.Weight()}
		shared.latest, shared.tasks = held, shared.tasks+1
		m.tasks[task], m.wants = held, m.wants+held.bytes
	}
	held.wants++
	return held
}

func (s *Shard) chargePages(b *build, before int64) { s.memory.wants += b.wants.bytes() - before }

func (m *memory) find(task *step.Task, shared *heldStep) *heldTask {
	switch {
	case shared == nil:
		return nil
	case shared.latest != nil && shared.latest.task == task:
		return shared.latest
	}
	return m.tasks[task]
}

func (s *Shard) release(b *build, held *heldTask) {
	s.memory.wants, s.memory.count = s.memory.wants-wantBytes, s.memory.count-1
	b.wantsBytes -= held.bytes
	s.letGo(held)
}

func (s *Shard) letGo(held *heldTask) {
	m, shared := &s.memory, held.step
	if held.wants--; held.wants > 0 {
		return
	}
	delete(m.tasks, held.task)
	if shared.tasks--; shared.tasks == 0 {
		m.steps.Take(shared.id)
	} else if shared.latest == held {
		shared.latest = nil
	}
	if held.payer != nil {
		held.payer.add(-held.bytes)
	}
	if m.wants -= held.bytes; s.session != nil {
		s.session.released = append(s.session.released, held.task)
	}
}

// isFull says whether b must not add to the wants. No eviction frees those, but builders do, whatever evaluations wait for.
// New builds are refused long before, so this is for accepted ones whose generators turn out to make too much.
func (s *Shard) isFull(b *build) bool {
	few := s.isSmall(int64(b.open())*wantBytes+b.wants.bytes()) && b.wantsBytes <= s.config.BuildsBytes/fewWantsDivisor
	return b.inLine || s.memory.wants > s.wantsBudget() && !few
}

// wantsBudget is the memory for wants, here and in the cells.
func (s *Shard) wantsBudget() int64 { return min(s.config.BuildsBytes, s.memory.allowance) }

// price returns what a task would add to the leader's memory.
func (s *Shard) price(held *heldTask) int64 {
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
	if len(b.unsent) > 0 {
		return s.affords(b, s.price(b.unsent[0].held))
	}
	return len(b.unsentGroups) == 0 || s.affords(b, s.priceGroup(b.unsentGroups[0]))
}

// pay charges b with a task that the leader does not have yet.
func (s *Shard) pay(b *build, held *heldTask) {
	if price := s.price(held); price > 0 {
		held.payer = b.account
		b.account.add(price)
	}
}

// takeWants returns the next of a build's wants for the leader, and their weight.
func (s *Shard) takeWants(b *build) (wants []step.Want, bytes int64) {
	taken := 0
	turn := b.unsent[:min(len(b.unsent), wantsPerTurn)]
	wants, b.blocked = slices.Grow(wants, len(turn)), false
	for _, w := range turn {
		if held := w.held; b.wants.get(held.step.serial).held == held {
			price := s.price(held)
			if b.blocked = !s.affords(b, price); b.blocked || bytes > wantsPerTurn*bytesPerWant {
				break
			}
			wants, bytes = append(wants, step.Want{Task: held.task, Remaining: w.remaining, AbsentAt: w.absentAt}), bytes+price
			s.pay(b, held)
		}
		taken++
	}
	if b.unsent = b.unsent[taken:]; len(b.unsent) == 0 {
		b.unsent = nil
	}
	return slices.Clip(wants), bytes
}

// extrasBytes returns what one build's hints may take, here and in the cells, and also its audits.
func (s *Shard) extrasBytes() int64 { return s.wantsBudget() / extrasDivisor }

// affordable returns those of a build's audits that the cells have room for.
func (s *Shard) affordable(audits []step.Audit) (kept []step.Audit) {
	room := s.extrasBytes()
	for _, audit := range audits {
		if bytes := audit.Weight(); bytes <= min(room, MaxTaskBytes) {
			kept, room = append(kept, audit), room-bytes
		}
	}
	return kept
}
