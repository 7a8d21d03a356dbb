package state

import (
	"encoding/binary"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/wire"
)

// LapsesAnyEntry reports whether the cluster's protocol lets others lapse than those of unreproducible steps.
func (s *State) LapsesAnyEntry() bool { return s.hasRulesOf(9) }

// lapse puts entries in quarantine, and has the build go by that.
func (a *application) lapse(fact *wire.EntriesLapsed) Outcome {
	build := a.build(fact.GetBuild())
	if build == nil || build.GetResult() != nil {
		return Outcome{Verdict: Unknown}
	}
	quarantine, rule, recent := a.quarantine.Load(), &wire.QuarantineRule{Index: a.facts}, false
	for _, id := range fact.GetIds() {
		entry := a.trace[wire.ToDigest(id)]
		recent = recent || entry == nil || entry.Index > build.GetAcceptedIndex()
		if entry != nil && (entry.Unreproducible || a.LapsesAnyEntry()) && !quarantine.Holds(entry) {
			rule.Steps = append(rule.Steps, id)
		}
	}
	if len(rule.GetSteps()) > 0 {
		a.write(binary.BigEndian.AppendUint64([]byte{disk.PrefixLapse}, a.facts), rule)
		a.quarantine.Store(quarantine.WithLapse(a.facts, wire.ToDigests(rule.GetSteps())))
	}
	build = proto.CloneOf(build)
	if build.LapsedIndex = a.facts; recent {
		build.Relapses++
	}
	a.putUnfinished(build)
	return Outcome{Verdict: Recorded, Build: build}
}
