package state

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/version"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// parallelBytes is the smallest log entry that is worth another goroutine.
	parallelBytes = 4 << 10
	// maxPrepared bounds the entries that wait in their decoded form, which is several times as large.
	maxPrepared = 32
)

// A preparation is the part of applying a log entry that need not wait until it is committed: decoding it, and
// seeking its steps on the disk.
type preparation struct {
	data []byte        // the log entry
	done chan struct{} // closed once the fields below are set

	facts []*wire.Fact
	fit   bool // they are known to fit this program's protocol
	err   error
	// The trace had no entry for any of their steps at this ledger index, or it is 0.
	absentAt uint64
}

// work takes an index that the state had reached before it began.
func (p *preparation) work(s *State, reached uint64) {
	defer close(p.done)
	batch := new(wire.FactBatch)
	p.err = proto.Unmarshal(p.data, batch)
	if p.facts = batch.GetFacts(); p.err != nil || hasParts(p.facts) {
		return
	}
	p.fit = len(wire.Within(p.data, batch, version.Protocol)) == len(p.data)
	entries, err := s.Lookup(stepsOf(p.facts))
	if err == nil && !slices.ContainsFunc(entries, func(e *step.Entry) bool { return e != nil }) {
		p.absentAt = reached
	}
}

func (s *State) prepare(entry []byte, aside bool) *preparation {
	p := &preparation{data: entry, done: make(chan struct{})}
	if aside {
		go p.work(s, s.facts)
	} else {
		p.work(s, s.facts)
	}
	return p
}

// Prepare begins work on a log entry that is likely to be applied, on another goroutine. It changes no outcome.
// It is for Apply's goroutine, and entries must come in the order of the log.
func (s *State) Prepare(entry []byte) {
	if len(entry) >= parallelBytes && len(s.prepared) < maxPrepared {
		s.prepared = append(s.prepared, s.prepare(entry, true))
	}
}

// takePrepared returns the entry's preparation, which it begins if need be.
func (s *State) takePrepared(entry []byte, last bool) *preparation {
	at := slices.IndexFunc(s.prepared, func(p *preparation) bool {
		return len(p.data) == len(entry) && &p.data[0] == &entry[0]
	})
	if at >= 0 {
		p := s.prepared[at]
		s.prepared = slices.Delete(s.prepared, 0, at+1)
		return p
	}
	large := len(entry) >= parallelBytes
	if large && len(s.prepared) == maxPrepared { // perhaps a later leader has replaced those
		s.prepared = nil
	}
	return s.prepare(entry, large && !last)
}

// ApplyEncoded is Apply for log entries, each a FactBatch.
func (s *State) ApplyEncoded(index uint64, entries [][]byte) ([]Outcome, error) {
	all := make([]*preparation, len(entries))
	for i, entry := range entries {
		all[i] = s.takePrepared(entry, i+1 == len(entries))
	}
	var facts []*wire.Fact
	fit, absentAt := true, s.facts
	for _, p := range all {
		if <-p.done; p.err != nil {
			return nil, s.disk.Damaged(p.err)
		}
		facts, fit, absentAt = append(facts, p.facts...), fit && p.fit, min(absentAt, p.absentAt)
	}
	return s.applyAll(index, facts, fit, absentAt)
}

// stepsOf returns the steps whose entries the rules for some facts go by.
func stepsOf(facts []*wire.Fact) []step.ID {
	ids := make([]step.ID, 0, len(facts))
	for _, fact := range facts {
		if result := fact.GetStepSucceeded(); result != nil {
			ids = append(ids, wire.ToDigest(result.GetEntry().GetId()))
		}
		ids = append(ids, wire.ToDigests(fact.GetEntriesLapsed().GetIds())...)
	}
	return ids
}
