package main

import (
	"encoding/binary"
	"iter"
	"math"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// A trace is a month of compiles on 1,000 builders.
type trace struct {
	entries    int
	logShare   float64
	cacheBytes int64
}

// tableEntries fill a table of about the size that the store writes.
const tableEntries = 125_000

// levels lists, from the bottom, how far apart the numbers of each level's entries are.
var levels = [...]int{1, 10, 100}

// tables returns the entries of one level, which are those that no higher level has.
func (t trace) tables(level int) (tables []iter.Seq[*step.Entry]) {
	gap := levels[level]
	for first := 0; first < t.entries; first += tableEntries * gap {
		tables = append(tables, func(yield func(*step.Entry) bool) {
			for number := first; number < min(t.entries, first+tableEntries*gap); number += gap {
				if higher := level+1 < len(levels) && number%levels[level+1] == 0; !higher && !yield(t.entry(number)) {
					return
				}
			}
		})
	}
	return tables
}

// entry is a function of its number, and its id grows with that.
func (t trace) entry(number int) *step.Entry {
	random := rand.New(rand.NewPCG(uint64(number), uint64(t.entries)))
	logNormal := func(median float64) int64 { return int64(median*math.Exp(random.NormFloat64())) + 1 }
	digest := func() (d content.Digest) {
		for i := 0; i < len(d); i += 8 {
			binary.BigEndian.PutUint64(d[i:], random.Uint64())
		}
		return d
	}
	started := time.Unix(1_800_000_000, random.Int64N(int64(30*24*time.Hour)))
	entry := &step.Entry{
		ID: digest(), Index: 1 + random.Uint64N(uint64(t.entries)), Builder: "builder-" + strconv.Itoa(random.IntN(1000)),
		Started: started, Recorded: started.Add(time.Duration(logNormal(1.7e9))),
		Outputs: []content.Entry{{Name: "out", Node: content.File(content.Ref{Digest: digest(), Size: logNormal(75_000)}, false)}},
	}
	stride := math.MaxUint64 / uint64(t.entries)
	binary.BigEndian.PutUint64(entry.ID[:], uint64(number)*stride+random.Uint64N(stride))
	if random.Float64() < t.logShare {
		entry.Log = content.Ref{Digest: digest(), Size: logNormal(500)}
	}
	return entry
}
