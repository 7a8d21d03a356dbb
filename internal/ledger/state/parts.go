package state

import (
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/wire"
)

// The parts of an unfinished fact are stored by offset, because the log may be trimmed or replaced before the last.
var firstPartKey, afterPartsKey = disk.MetaKey("part/"), disk.MetaKey("part0")

func (s *State) loadParts() error {
	s.parts = nil
	return s.disk.Scan(firstPartKey, afterPartsKey, func(_, value []byte) error {
		s.parts = append(s.parts, value...)
		return nil
	})
}

func hasParts(facts []*wire.Fact) bool {
	return slices.ContainsFunc(facts, func(fact *wire.Fact) bool { return fact.GetPart() != nil })
}

// joinParts takes the parts out of the facts, and puts each whole fact in the place of its last part.
func (s *State) joinParts(facts []*wire.Fact, batch disk.Batch) []*wire.Fact {
	if !hasParts(facts) {
		return facts
	}
	var joined []*wire.Fact
	for _, fact := range facts {
		if part := fact.GetPart(); part != nil {
			fact = s.addPart(part, batch)
		}
		if fact != nil {
			joined = append(joined, fact)
		}
	}
	return joined
}

// addPart returns the fact that a part completes, or nil.
func (s *State) addPart(part *wire.FactPart, batch disk.Batch) *wire.Fact {
	if part.GetOffset() == 0 {
		s.dropParts(batch)
	}
	s.parts = append(s.parts, part.GetData()...)
	if !part.GetLast() {
		batch.Set(binary.BigEndian.AppendUint64(slices.Clone(firstPartKey), part.GetOffset()), part.GetData())
		return nil
	}
	defer s.dropParts(batch)
	whole := new(wire.Fact)
	if proto.Unmarshal(s.parts, whole) != nil {
		return new(wire.Fact) // Unknown, on every scheduler alike
	}
	return whole
}

func (s *State) dropParts(batch disk.Batch) {
	if len(s.parts) > 0 {
		batch.DeleteRange(firstPartKey, afterPartsKey)
		s.parts = nil
	}
}
