// Package commit is a leader's way from a proposal to an answer. It paces proposals into Raft, and before anyone
// is told of a commit, it checks that it still leads and leaves word with the witnesses. It has no I/O and no clock.
// Package rejoin describes the protocol.
package commit

import (
	"errors"
	"slices"
	"time"
)

var (
	// ErrNotLeader means that this node does not lead, or has stopped leading.
	ErrNotLeader = errors.New("this scheduler does not lead")
	// ErrUnconfirmed means that a scheduler and most witnesses gave no answer for several seconds.
	ErrUnconfirmed = errors.New("neither every scheduler nor most cache nodes can be reached")
)

// waitLimit bounds the wait, and so the memory that abandoned calls hold. It is half of desertion, and a caller that
// still waits asks again.
const waitLimit = 5 * time.Second

// An Assurance is what a barrier waits for. Each includes those before it.
type Assurance int

const (
	// Led says that this node has led the term at some time after the call.
	Led Assurance = iota
	// Durable says that all that was applied before the call outlasts a minority of lost disks. It also
	// waits until that is on every scheduler or known to most witnesses, unless they have long been silent.
	Durable
	// Witnessed never does without the witnesses, and needs most of them to have heard from this leader.
	// So even disks that are rolled back unseen cannot lose what it covers, while the witnesses are in reach.
	Witnessed
)

// A Barrier holds the calls that wait for an assurance. All that arrive together share a read index.
type Barrier struct {
	waiters  []waiter // in the order of their calls, each for waitLimit at most
	started  uint64   // read indexes
	finished uint64   // the last read index that a majority has answered
}

type waiter struct {
	assurance Assurance
	read      uint64        // the read index that it needs
	index     uint64        // what was applied at the call
	deadline  time.Duration // after which it fails with ErrUnconfirmed
	done      func(error)
}

// Progress is how far a leader has come.
type Progress struct {
	// Safe is the last entry that is on every scheduler, or known to most witnesses.
	Safe uint64
	// Witnessed says that most witnesses count in this term. Deserted says that they have long not.
	Witnessed, Deserted bool
}

// Add has done called once there is an assurance for all up to applied.
func (b *Barrier) Add(assurance Assurance, applied uint64, now time.Duration, done func(error)) {
	b.waiters = append(b.waiters, waiter{assurance, b.started + 1, applied, now + waitLimit, done})
}

// Idle reports whether nobody waits.
func (b *Barrier) Idle() bool { return len(b.waiters) == 0 }

// NextRead returns the number of a read index that must be started, or 0.
func (b *Barrier) NextRead() uint64 {
	if b.Idle() || b.waiters[len(b.waiters)-1].read <= b.started {
		return 0
	}
	b.started++
	return b.started
}

// NoteRead takes a read index that a majority has answered.
func (b *Barrier) NoteRead(number uint64) { b.finished = max(b.finished, number) }

// RepeatReads asks for a new read index. Raft counts answers only as they come, and those may have been the last.
func (b *Barrier) RepeatReads() {
	for i := range b.waiters {
		b.waiters[i].read = b.started + 1
	}
}

// Abandon fails every call, since the lead is lost.
func (b *Barrier) Abandon() {
	for _, w := range b.waiters {
		w.done(ErrNotLeader)
	}
	b.waiters = nil
}

// Settle ends the calls that it can. It returns the entry that the rest need the witnesses to know of, or 0.
func (b *Barrier) Settle(progress Progress, now time.Duration) (wanted uint64) {
	b.waiters = slices.DeleteFunc(b.waiters, func(w waiter) bool {
		switch covered := w.coveredBy(progress); {
		case covered && w.read <= b.finished:
			w.done(nil)
		case now >= w.deadline:
			w.done(ErrUnconfirmed)
		case covered:
			return false
		default:
			wanted = max(wanted, w.index)
			return false
		}
		return true
	})
	return wanted
}

func (w waiter) coveredBy(progress Progress) bool {
	switch w.assurance {
	case Led:
		return true
	case Durable:
		return w.index <= progress.Safe || progress.Deserted
	default:
		return w.index <= progress.Safe && progress.Witnessed
	}
}
