package raftlog

import (
	"encoding/binary"
	"slices"

	"github.com/quarrylabs/quarry/internal/ledger/disk"
)

// keptTerms bounds the past terms that a log remembers of the entries that it has discarded.
const keptTerms = 1000

var termsKey = disk.MetaKey("log-terms")

// Lacks reports whether a committed entry is certainly not in this log's history, which must reach the entry's
// term. Only a log that was trimmed by an earlier version, or a thousand terms ago, may not know.
func (l *Log) Lacks(entry Position) bool {
	switch {
	case entry.Index >= l.base:
		return l.At(entry.Index) != entry
	case entry.Term >= l.summaries[0].term:
		return entry.Term > l.summaries[0].term
	case len(l.ends) == 0 || entry.Term < l.ends[0].Term:
		return false
	}
	return !slices.ContainsFunc(l.ends, func(end Position) bool { return end.Term == entry.Term && entry.Index <= end.Index })
}

// noteEnds remembers the terms that end before an index, up to which the log is about to be discarded.
func (l *Log) noteEnds(through uint64, batch disk.Batch) {
	known := len(l.ends)
	for index := l.base; index < through; index++ {
		if end := l.At(index); end.Term != l.At(index+1).Term {
			l.ends = append(l.ends, end)
		}
	}
	if len(l.ends) > known {
		l.ends = l.ends[max(0, len(l.ends)-keptTerms):]
		saveEnds(batch, l.ends)
	}
}

func saveEnds(batch disk.Batch, ends []Position) {
	value, _ := binary.Append(nil, binary.BigEndian, ends) // fails only for a type of no fixed size
	batch.Set(termsKey, value)
}

func (l *Log) loadEnds() error {
	value, err := l.disk.Get(termsKey)
	if err != nil {
		return err
	}
	l.ends = make([]Position, len(value)/binary.Size(Position{}))
	_, err = binary.Decode(value, binary.BigEndian, l.ends)
	return err
}
