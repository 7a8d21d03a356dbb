package state

import (
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/version"
	"github.com/quarrylabs/quarry/internal/wire"
)

// parallelBytes is the smallest log entry that is worth another goroutine.
const parallelBytes = 16 << 10

// ApplyEncoded is Apply for log entries, each a FactBatch.
func (s *State) ApplyEncoded(index uint64, entries [][]byte) ([]Outcome, error) {
	facts, fit := make([][]*wire.Fact, len(entries)), make([]bool, len(entries))
	decode := func(i int) error {
		batch := new(wire.FactBatch)
		err := proto.Unmarshal(entries[i], batch)
		facts[i] = batch.GetFacts()
		fit[i] = len(wire.Within(entries[i], batch, version.Protocol)) == len(entries[i]) && !hasParts(facts[i])
		return err
	}
	var group errgroup.Group
	var err error
	for i := 0; i < len(entries) && err == nil; i++ {
		if len(entries[i]) >= parallelBytes && i+1 < len(entries) {
			group.Go(func() error { return decode(i) })
		} else {
			err = decode(i)
		}
	}
	if err = errors.Join(err, group.Wait()); err != nil {
		return nil, s.disk.Damaged(err)
	}
	return s.applyAll(index, slices.Concat(facts...), !slices.Contains(fit, false))
}
