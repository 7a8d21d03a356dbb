package state

import (
	"encoding/binary"
	"errors"
	"sync/atomic"

	"github.com/quarrylabs/quarry/internal/ledger/disk"
)

// These bound a dictionary's memory. A phrase past either is spelled out in each entry.
const (
	maxPhrases     = 1 << 16
	maxPhraseBytes = 256
)

// A dictionary numbers, from 1, the phrases that trace entries repeat. A phrase is stored in
// the batch of the first entry that uses it, and keeps its number for the life of the store.
// Many goroutines may read phrases, while one appends.
type dictionary struct {
	prefix  byte
	phrases atomic.Pointer[[]reader] // by their numbers; replaced when one is added
	numbers map[string]uint64        // of those phrases, for the goroutine that appends
}

func (d *dictionary) load(from *disk.Disk, prefix byte) error {
	d.prefix, d.numbers = prefix, map[string]uint64{}
	d.phrases.Store(new([]reader))
	return from.ScanPrefix(prefix, func(key, phrase []byte) error {
		if string(key) != string(d.key(d.add(string(phrase)))) {
			return from.Damaged(errors.New("a dictionary lacks a phrase"))
		}
		return nil
	})
}

func (d *dictionary) key(number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{d.prefix}, number)
}

func (d *dictionary) add(phrase string) uint64 {
	phrases := append(*d.phrases.Load(), reader{data: []byte(phrase), phrase: phrase})
	d.phrases.Store(&phrases)
	d.numbers[phrase] = uint64(len(phrases))
	return uint64(len(phrases))
}

// append encodes a phrase, and stores it in batch if it is new.
func (d *dictionary) append(data []byte, phrase string, batch disk.Batch) []byte {
	number, known := d.numbers[phrase]
	if !known {
		if len(d.numbers) >= maxPhrases || len(phrase) > maxPhraseBytes {
			return appendText(append(data, 0), phrase)
		}
		number = d.add(phrase)
		batch.Set(d.key(number), []byte(phrase))
	}
	return binary.AppendUvarint(data, number)
}

// read returns a reader of the next phrase.
func (d *dictionary) read(r *reader) reader {
	number, phrases := r.unsigned(), *d.phrases.Load()
	switch {
	case number == 0:
		return reader{data: r.text()}
	case number > uint64(len(phrases)):
		r.short = true
		return reader{}
	}
	return phrases[number-1]
}
