package step

import (
	"slices"
	"sync"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
)

const successorDomain = "quarry successor 1\n"

// Successor returns what takes the place of an identity, or of a MatchKey, whose entry is in quarantine.
func Successor(id ID) ID { return content.Sum(append([]byte(successorDomain), id[:]...)) }

// InGeneration returns the identity of a step after so many of its entries have gone into quarantine.
func InGeneration(first ID, generation uint32) ID {
	for range generation {
		first = Successor(first)
	}
	return first
}

// Ticks are a reading of the ledger's stopwatch, which never runs ahead of real time: see package stopwatch.
type Ticks int64

// Tick is the unit of Ticks, and part of the stored format.
const Tick = 100 * time.Millisecond

// Duration returns the time that was counted.
func (t Ticks) Duration() time.Duration { return time.Duration(t) * Tick }

// agreement is how far a clock and the stopwatch may differ for the delays of messages.
const agreement = 5 * time.Second

// PromptTrip is the longest round trip that carries a reading of the stopwatch without making a break.
const PromptTrip = 2 * time.Second

// A Rule puts entries in quarantine. It covers only those that the ledger had before it,
// so what it covers never changes, and a successor's entry takes another rule.
type Rule struct {
	Index uint64 // its place in the ledger
	Steps []ID   // sorted

	Builder      string    // if not empty, it covers what this builder made
	Since, Until time.Time // and what was recorded from and to these times; zero is no bound
	// Epoch is the moment of the rule, by the clock of Since and Until, less the stopwatch's reading then.
	// Without one, the rule goes by the recorded times alone.
	Epoch time.Time
	// Break is the index of the last fact since which the stopwatch may have stood still, as when all schedulers reboot.
	Break uint64
}

// Covers reports whether the rule puts an entry in quarantine.
func (r *Rule) Covers(entry *Entry) bool {
	switch {
	case entry.Index > r.Index:
		return false
	case r.Builder == "":
		_, named := slices.BinarySearchFunc(r.Steps, entry.ID, ID.Compare)
		return named
	}
	return entry.Builder == r.Builder && r.inRange(entry)
}

// inRange rests on this: an entry is at least as old as the stopwatch has it, and after the break just as old.
// A date that agrees is the finer measure. One that does not may yet be right, so both must put the entry before Since.
func (r *Rule) inRange(entry *Entry) bool {
	counted := r.Epoch.Add(entry.Ticks.Duration())
	if r.Epoch.IsZero() || counted.Sub(entry.Recorded).Abs() <= agreement {
		tooYoung := !r.Until.IsZero() && entry.Recorded.After(r.Until) && entry.Index > r.Break
		return !entry.Recorded.Before(r.Since) && !tooYoung
	}
	return !entry.Recorded.Before(r.Since) || !counted.Add(agreement).Before(r.Since)
}

// A Quarantine is all rules up to some place in the ledger. It is immutable, and nil if there are none.
// Those who share one pointer agree on every entry.
type Quarantine struct {
	newest  Rule
	earlier *Quarantine
	// Lapses are many, so Holds finds them in a map, and walks only the admins' rules.
	ruled  *Quarantine // the latest, from this one back, whose newest is an admin's
	lapses *sync.Map   // from an ID to the place of its first lapse; later Quarantines add to it
	floor  Floor       // the latest
}

// A Floor covers all that builders of an earlier behaviour had recorded before a place in the ledger.
// An entry does not say which behaviour made it, but its identity depends on that, so whoever looks it up knows.
type Floor struct {
	Behaviour int
	Index     uint64
}

// Outdates reports whether builders with an image are below the floor.
func (f Floor) Outdates(image content.Digest) bool { return BehaviourOf(image) < f.Behaviour }

// WithFloor returns q and a later floor, which is no lower than its own.
func (q *Quarantine) WithFloor(floor Floor) *Quarantine {
	later := q.WithLapse(floor.Index, nil)
	later.floor = floor
	return later
}

// Floor returns the latest one, or zero.
func (q *Quarantine) Floor() Floor {
	if q == nil {
		return Floor{}
	}
	return q.floor
}

// With returns q and a later rule.
func (q *Quarantine) With(rule Rule) *Quarantine {
	later := q.WithLapse(rule.Index, nil)
	later.newest, later.ruled = rule, later
	return later
}

// WithLapse returns q and a later rule for entries that have lost an output for good.
// q must be the latest of its line.
func (q *Quarantine) WithLapse(index uint64, entries []ID) *Quarantine {
	later := &Quarantine{newest: Rule{Index: index}, earlier: q}
	if q == nil {
		later.lapses = new(sync.Map)
	} else {
		later.ruled, later.lapses, later.floor = q.ruled, q.lapses, q.floor
	}
	for _, id := range entries {
		later.lapses.LoadOrStore(id, index)
	}
	return later
}

// Before returns q as it was before a place in the ledger.
func (q *Quarantine) Before(index uint64) *Quarantine {
	for q != nil && q.newest.Index >= index {
		q = q.earlier
	}
	return q
}

// Bars reports whether an entry, which may be nil, is no hit for builders of a behaviour.
func (q *Quarantine) Bars(entry *Entry, behaviour int) bool {
	floor := q.Floor()
	return entry != nil && behaviour < floor.Behaviour && entry.Index < floor.Index || q.Holds(entry)
}

// Holds reports whether an entry, which may be nil, is covered by a rule or has lapsed. For a hit, ask Bars.
func (q *Quarantine) Holds(entry *Entry) bool {
	if q == nil || entry == nil {
		return false
	}
	if index, lapsed := q.lapses.Load(entry.ID); lapsed && index.(uint64) <= q.newest.Index {
		return true
	}
	for ; q != nil && q.ruled != nil && entry.Index < q.ruled.newest.Index; q = q.ruled.earlier {
		if q.ruled.newest.Covers(entry) {
			return true
		}
	}
	return false
}
