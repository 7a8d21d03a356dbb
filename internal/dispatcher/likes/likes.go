// Package likes remembers what runs have taken, in time and memory, to tell what a step like them will.
//
// A step's likes are the runs with its name and command, which is the same step in other commits. Without any,
// they are those with its command, and then those with its name. All of it is a guess, and lasts for one term.
package likes

import (
	"cmp"
	"time"

	"github.com/cespare/xxhash/v2"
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

	slowOn uint64 // the builder of the first of the latest slow runs
}

func fade[N ~int64](most, latest N) N { return max(latest, most-most/8) }

// Keys name a step's likes, the closest first.
type Keys [3]uint64

const (
	same = iota
	sameCommand
	sameName
)

// Of returns the keys of a step.
func Of(name, command string) Keys {
	const odd = 0x9e3779b97f4a7c15
	n, c := xxhash.Sum64String(name), xxhash.Sum64String(command)
	return Keys{same: n*odd + c, sameCommand: c, sameName: n}
}

// A Table is ready for use when it is zero.
type Table struct{ young, old map[uint64]Record }

func (t *Table) get(key uint64) Record {
	if r, found := t.young[key]; found {
		return r
	}
	return t.old[key]
}

func (t *Table) put(key uint64, r Record) {
	if t.young == nil || len(t.young) >= generation {
		t.young, t.old = map[uint64]Record{}, t.young
	}
	t.young[key] = r
}

// Times returns the closest record that has a run, or the zero one. named says that only the name is alike.
func (t *Table) Times(keys Keys) (r Record, named bool) {
	for kind, key := range keys {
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
func (t *Table) Usual(keys Keys) time.Duration { return t.get(keys[same]).Usual }

// Peak returns the most memory that the step's command is known to take, or 0.
func (t *Table) Peak(keys Keys) int64 {
	return cmp.Or(t.get(keys[same]).Peak, t.get(keys[sameCommand]).Peak)
}

// Add takes a run. A time of 0 says nothing. A peak of 0 was too small to measure, which is worth knowing.
func (t *Table) Add(keys Keys, builder string, took time.Duration, peak int64) {
	for _, key := range keys {
		r := t.get(key)
		if took > 0 {
			usual := cmp.Or(r.Usual, took)
			most := 2 * usual
			if took <= most {
				r.slowOn = 0
			} else if on := xxhash.Sum64String(builder); cmp.Or(r.slowOn, on) == on {
				r.slowOn, most = on, usual+usual/unconfirmedRise
			}
			r.Runs, r.Usual, r.Longest = r.Runs+1, min((usual+took)/2, most), fade(r.Longest, took)
		}
		r.Peak = fade(r.Peak, max(peak, 1))
		t.put(key, r)
	}
}
