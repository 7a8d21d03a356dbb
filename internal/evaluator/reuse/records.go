package reuse

import (
	"context"
	"slices"
	"sync"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator/load"
	"github.com/quarrylabs/quarry/internal/observe"
)

const (
	// recordBytesPerFetch is about how much of records a build holds at once.
	recordBytesPerFetch  = 4 << 20
	parsedPerEncodedByte = 6
)

type loadedRecord struct {
	*observe.Record
	outline observe.Outline
	terms   observe.Terms
}

// withRecords calls use with one part of the candidates after another, and those of their records that can be read.
func (f *Finder) withRecords(
	ctx context.Context, candidates []candidate, use func(context.Context, []candidate, map[content.Ref]*loadedRecord) error,
) error {
	defer func() { f.loader.Other = 0 }()
	candidates = slices.DeleteFunc(candidates, func(c candidate) bool { return c.record.Size < 0 || c.record.Size > observe.MaxRecordBytes })
	for len(candidates) > 0 {
		var refs []content.Ref
		count, bytes, records := 0, int64(0), map[content.Ref]*loadedRecord{}
		for ; count < len(candidates) && bytes < recordBytesPerFetch; count++ {
			ref := candidates[count].record
			if _, again := records[ref]; !again {
				records[ref], refs, bytes = nil, append(refs, ref), bytes+ref.Size
			}
		}
		f.loader.Other = bytes * parsedPerEncodedByte
		if err := f.loadRecords(ctx, refs, records); err != nil {
			return err
		}
		if err := use(ctx, candidates[:count], records); err != nil {
			return err
		}
		candidates = candidates[count:]
	}
	return nil
}

// loadRecords leaves nil for a record that is lost or does not decode.
func (f *Finder) loadRecords(ctx context.Context, refs []content.Ref, records map[content.Ref]*loadedRecord) error {
	if err := f.loader.Occupy(ctx); err != nil {
		return err
	}
	var mu sync.Mutex
	return load.IgnoreMissing(f.world.Fetch(ctx, refs, func(ref content.Ref, data []byte) error {
		if record, err := observe.Decode(data); err == nil {
			loaded := &loadedRecord{record, record.Outline(), record.Terms()}
			mu.Lock()
			defer mu.Unlock()
			records[ref] = loaded
		}
		return nil
	}))
}
