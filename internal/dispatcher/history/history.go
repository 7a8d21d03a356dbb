// Package history remembers what runs have taken, in time and memory, to predict what a similar step will.
//
// A step's history is the runs with its step.FullName and command, which is the same step in other commits. Without
// any, it is those with its command, and then those with its full name. All of it is a guess.
// Other schedulers learn it from the ledger's facts, so it outlasts a cell.
package history

import (
	"cmp"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrylabs/quarry/internal/wire"
)

// generation bounds the table: a record that is not used while so many others are added may be forgotten.
const generation = 1 << 18

// A step tends to stay on one builder. So until a second one finds it slow too, its usual time rises by only one part
// in unconfirmedRise, or a straggler would set the measure for itself.
const unconfirmedRise = 32

// A Record sums up some runs.
type Record struct {
	Runs int
	// Usual follows the times of the runs, but at most doubles at each, so that a few slow ones stand out.
	Usual time.Duration
	// Longest and Peak are maximums that fade with each run.
	Longest time.Duration
	Peak    int64

	slowOn uint64 // the builder of the latest run, if that was slow
}

func fade[N ~int64](most, latest N) N { return max(latest, most-most/8) }

// A Key has 32 bits of a step's name, and 32 of its command.
type Key uint64

const (
	same = iota
	sameCommand
	sameName
)

// Of returns the key of a step.
func Of(name, command string) Key {
	return Key(xxhash.Sum64String(name)<<32 | xxhash.Sum64String(command)>>32)
}

// Command returns the key that all steps with the same command share.
func (k Key) Command() Key { return k.all()[sameCommand] }

// all returns the keys of a step's own record and of its two fallbacks.
func (k Key) all() [3]Key {
	return [3]Key{same: k, sameCommand: k << 32 >> 32, sameName: k >> 32 << 32}
}

// A Table is ready for use when it is zero, and safe for concurrent use.
type Table struct {
	mu         sync.Mutex
	young, old records // each of at most one generation
}

func (t *Table) get(key Key) Record {
	if r := t.young.get(key); r.exists() {
		return r
	}
	return t.old.get(key)
}

func (t *Table) put(key Key, r Record) {
	if t.young.count >= generation {
		t.young, t.old = records{places: t.old.places}, t.young
		clear(t.young.places)
	}
	t.young.put(key, r)
}

// Times returns the closest record that has a run, or the zero one. named says that only the name is alike.
func (t *Table) Times(of Key) (r Record, named bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for kind, key := range of.all() {
		if r = t.get(key); r.Runs > 0 {
			if kind != same { // those runs differ among themselves
				r.Usual = max(r.Usual, r.Longest/2)
			}
			return r, kind == sameName
		}
	}
	return Record{}, false
}

// Usual returns the time of the runs with both the step's name and its command, or 0.
func (t *Table) Usual(of Key) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.get(of).Usual
}

// Peak returns the most memory that the step's command is known to take, or 0.
func (t *Table) Peak(of Key) int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return cmp.Or(t.get(of).Peak, t.get(of.Command()).Peak)
}

// Add takes a run. A time of 0 says nothing. A peak of 0 was too small to measure, which is worth knowing.
func (t *Table) Add(of Key, builder string, took time.Duration, peak int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, key := range of.all() {
		r := t.get(key)
		if took > 0 {
			usual := cmp.Or(r.Usual, took)
			most := 2 * usual
			if took <= most {
				r.slowOn = 0
			} else if on := xxhash.Sum64String(builder); cmp.Or(r.slowOn, on) == on {
				r.slowOn, most = on, usual+usual/unconfirmedRise
			} else {
				r.slowOn = on // each rise needs another witness
			}
			r.Runs, r.Usual, r.Longest = r.Runs+1, min((usual+took)/2, most), fade(r.Longest, took)
		}
		r.Peak = fade(r.Peak, max(peak, 1))
		t.put(key, r)
	}
}

// Attach has a result carry a run to the followers.
func Attach(result *wire.StepSucceeded, of Key, took time.Duration, peak int64) {
	result.Likes, result.Milliseconds, result.Mebibytes = uint64(of), uint32(took.Milliseconds()), uint32(peak>>20)
}

// AddRecorded is Add for a run that another scheduler has attached to a result. result may be nil.
func (t *Table) AddRecorded(result *wire.StepSucceeded) {
	if of := Key(result.GetLikes()); of != 0 {
		took := time.Duration(result.GetMilliseconds()) * time.Millisecond
		t.Add(of, result.GetEntry().GetBuilder(), took, int64(result.GetMebibytes())<<20)
	}
}
