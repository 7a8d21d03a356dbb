package disk

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble takes a manifest that was cut short for one whose last write was
// interrupted. It then opens without the last flushed table, and replays newer
// batches over the hole. To notice, each batch both adds one to a sum and sets
// what the sum should be.
var (
	sumKey   = MetaKey("batches-summed")
	countKey = MetaKey("batches")
)

func (d *Disk) count(batch Batch) {
	d.batches++
	_ = batch.writes.Merge(sumKey, []byte{1}, nil)
	batch.Set(countKey, binary.AppendUvarint(nil, d.batches))
}

func (d *Disk) checkTally() error {
	var sum uint64
	if err := d.GetNumbers(sumKey, &sum); err != nil {
		return err
	}
	if err := d.GetNumbers(countKey, &d.batches); err != nil {
		return err
	}
	if sum != d.batches {
		return d.Damaged(fmt.Errorf("%d of %d writes are present", sum, d.batches))
	}
	return nil
}

var tallyMerger = &pebble.Merger{
	Name: "quarry.sum",
	Merge: func(_, value []byte) (pebble.ValueMerger, error) {
		sum := new(tally)
		return sum, sum.MergeNewer(value)
	},
}

type tally uint64

func (t *tally) MergeNewer(value []byte) error {
	addend, _ := binary.Uvarint(value)
	*t += tally(addend)
	return nil
}

func (t *tally) MergeOlder(value []byte) error { return t.MergeNewer(value) }

func (t *tally) Finish(bool) ([]byte, io.Closer, error) {
	return binary.AppendUvarint(nil, uint64(*t)), nil, nil
}
