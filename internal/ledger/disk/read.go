package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// A scan lets go of the database after this many bytes, so that a slow reader holds nothing up.
const scanPageBytes = 256 << 10

// iterate lends use an iterator over one consistent view, and returns the database that it saw.
// The view is the present, unless there is a snapshot.
func (d *Disk) iterate(snapshot *Snapshot, options *pebble.IterOptions, use func(*pebble.Iterator) error) (*pebble.DB, error) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if d.db == nil || snapshot != nil && snapshot.db != d.db {
		return nil, ErrClosed
	}
	if err := d.Failure(); err != nil {
		return nil, err
	}
	var view pebble.Reader = d.db
	if snapshot != nil {
		view = snapshot.view
	}
	iterator, err := view.NewIter(options)
	if err == nil {
		err = errors.Join(use(iterator), iterator.Close())
	}
	if pebble.IsCorruptionError(err) || IsMediaError(err) {
		err = d.Damaged(err)
	} else if err != nil {
		err = fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	return d.db, err
}

// Find calls found for each of count keys that is present. Ascending keys are quickest.
// The value is valid only during the call.
func (d *Disk) Find(count int, key func(i int) []byte, found func(i int, value []byte) error) error {
	return d.find(false, nil, count, key, found)
}

// FindFlushed is Find that passes over the latest batches, which are only in memtables, if it may. To learn that, it
// gives enough the value that the key mark had before those batches.
func (d *Disk) FindFlushed(
	mark []byte, enough func(value []byte) bool, count int, key func(i int) []byte, found func(i int, value []byte) error,
) error {
	may := false
	err := d.find(true, func(iterator *pebble.Iterator) bool {
		if filterUse(d.filters.Load()).seek(iterator, mark) {
			value, err := iterator.ValueAndErr()
			may = err == nil && enough(value)
		}
		return may
	}, count, key, found)
	if may || err != nil {
		return err
	}
	return d.Find(count, key, found)
}

// find seeks nothing unless first, if that is set, approves of its view.
func (d *Disk) find(
	flushed bool, first func(*pebble.Iterator) bool, count int, key func(int) []byte, found func(int, []byte) error,
) error {
	filters := filterUse(d.filters.Load())
	options := &pebble.IterOptions{UseL6Filters: filters == allFilters, OnlyReadGuaranteedDurable: flushed}
	_, err := d.iterate(nil, options, func(iterator *pebble.Iterator) error {
		if first != nil && !first(iterator) {
			return iterator.Error()
		}
		for i := range count {
			if !filters.seek(iterator, key(i)) {
				if err := iterator.Error(); err != nil {
					return err
				}
				continue
			}
			value, err := iterator.ValueAndErr()
			if err == nil {
				err = found(i, value)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	return err
}

// FindRuns calls found for the keys from each of count keys on that begin with the same shared bytes, up to
// most of them. Ascending keys are quickest. The value is valid only during the call.
func (d *Disk) FindRuns(count, shared, most int, key func(i int) []byte, found func(i int, value []byte) error) error {
	_, err := d.iterate(nil, &pebble.IterOptions{}, func(iterator *pebble.Iterator) error {
		for i := range count {
			from := key(i)
			for left, more := most, iterator.SeekGE(from); more && left > 0 && bytes.HasPrefix(iterator.Key(), from[:shared]); left, more = left-1, iterator.Next() {
				value, err := iterator.ValueAndErr()
				if err == nil {
					err = found(i, value)
				}
				if err != nil {
					return err
				}
			}
			if err := iterator.Error(); err != nil {
				return err
			}
		}
		return nil
	})
	return err
}

// Get returns a key's value, or nil.
func (d *Disk) Get(key []byte) (value []byte, err error) {
	err = d.Find(1, func(int) []byte { return key }, func(_ int, stored []byte) error {
		value = append([]byte{}, stored...)
		return nil
	})
	return value, err
}

// SetNumbers writes a key whose value is a list of numbers.
func (b Batch) SetNumbers(key []byte, numbers ...uint64) {
	var value []byte
	for _, number := range numbers {
		value = binary.AppendUvarint(value, number)
	}
	b.Set(key, value)
}

// GetNumbers reads what SetNumbers wrote. An absent key gives zeros.
func (d *Disk) GetNumbers(key []byte, numbers ...*uint64) error {
	value, err := d.Get(key)
	if err != nil {
		return err
	}
	if !ReadNumbers(value, numbers...) && value != nil {
		return d.Damaged(fmt.Errorf("%q holds too few numbers", key))
	}
	return nil
}

// ReadNumbers takes a value that SetNumbers wrote, and reports whether it has so many. The others are 0.
func ReadNumbers(value []byte, numbers ...*uint64) (whole bool) {
	whole = true
	for _, number := range numbers {
		var width int
		*number, width = binary.Uvarint(value)
		value, whole = value[max(width, 0):], whole && width > 0
	}
	return whole
}

// ScanPrefix scans all keys under a prefix.
func (d *Disk) ScanPrefix(prefix byte, visit func(key, value []byte) error) error {
	return d.Scan([]byte{prefix}, []byte{prefix + 1}, visit)
}

// Scan visits the keys in [from, to) in order, until visit returns an error. A nil bound is open.
// It sees all that was committed before it began, and perhaps more. visit may keep its arguments.
func (d *Disk) Scan(from, to []byte, visit func(key, value []byte) error) error {
	return d.scan(nil, from, to, visit)
}

func (d *Disk) scan(snapshot *Snapshot, from, to []byte, visit func(key, value []byte) error) error {
	var began *pebble.DB
	for more := true; more; {
		var page [][2][]byte
		db, err := d.iterate(snapshot, &pebble.IterOptions{LowerBound: from, UpperBound: to}, func(iterator *pebble.Iterator) error {
			size := 0
			for more = iterator.First(); more && size < scanPageBytes; more = iterator.Next() {
				value, err := iterator.ValueAndErr()
				if err != nil {
					return err
				}
				page = append(page, [2][]byte{bytes.Clone(iterator.Key()), bytes.Clone(value)})
				size += len(iterator.Key()) + len(value)
			}
			if more {
				from = bytes.Clone(iterator.Key())
			}
			return nil
		})
		if err != nil {
			return err
		}
		if began != nil && db != began {
			return ErrClosed
		}
		began = db
		for _, pair := range page {
			if err := visit(pair[0], pair[1]); err != nil {
				return err
			}
		}
	}
	return nil
}
