// Package raftlog keeps Raft's log, term and vote on a disk.Disk.
//
// The commit index is not stored. The state shares the disk, so its applied
// index is never ahead of the log, and serves in its place after a restart.
package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrylabs/quarry/internal/ledger/disk"
)

const (
	termBytes = 8 // a stored entry is its term, then its data
	// entryOverhead is charged to each entry, so that a bound on bytes also bounds their number.
	entryOverhead = 256
	// cachedBytes of applied entries stay in memory, for a follower that is a little behind.
	cachedBytes = 4 << 20
)

var (
	voteKey = disk.MetaKey("vote")
	baseKey = disk.MetaKey("log-base")
)

// A summary is what memory holds of every entry.
type summary struct {
	term uint64
	end  uint64 // bytes in the log up to and with this entry
}

// A Log is a raft.Storage. Every entry that is not yet applied is in memory,
// because Raft cannot survive an error in reading one.
type Log struct {
	disk       *disk.Disk
	members    *raftpb.ConfState
	term, vote uint64          // as they are stored
	identity   uint64          // the term of the first entry that the ledger ever had
	applied    uint64          // the last index that the state holds
	base       uint64          // the last index that was discarded
	summaries  []summary       // summaries[i] is for index base+i
	recent     []*raftpb.Entry // a suffix of the log
	ends       []Position      // the last entry of each term before that of base
}

// Load reads the log.
func Load(d *disk.Disk, applied uint64) (*Log, error) {
	l := &Log{disk: d, applied: applied, summaries: make([]summary, 1)}
	err := errors.Join(d.GetNumbers(voteKey, &l.term, &l.vote), d.GetNumbers(baseKey, &l.summaries[0].term, &l.base),
		d.GetNumbers(identityKey, &l.identity), l.loadEnds())
	if err != nil {
		return nil, err
	}
	err = l.scan(l.base+1, math.MaxUint64, func(entry *raftpb.Entry) error {
		l.summarise(entry)
		if entry.GetIndex() > applied {
			l.recent = append(l.recent, entry)
		}
		return nil
	})
	if err == nil && (applied < l.base || applied > l.Last().Index) {
		err = d.Damaged(fmt.Errorf("entry %d is applied, but the log spans %d to %d", applied, l.base, l.Last().Index))
	}
	return l, err
}

func entryKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{disk.PrefixLog}, index)
}

func (l *Log) scan(next, end uint64, visit func(*raftpb.Entry) error) error {
	return l.disk.Scan(entryKey(next), entryKey(end), func(key, value []byte) error {
		if !slices.Equal(key, entryKey(next)) || len(value) < termBytes {
			return l.disk.Damaged(fmt.Errorf("log entry %d is missing", next))
		}
		entry := &raftpb.Entry{Index: new(next), Term: new(binary.BigEndian.Uint64(value)), Data: value[termBytes:]}
		next++
		return visit(entry)
	})
}

func (l *Log) summarise(entry *raftpb.Entry) {
	end := l.summaries[len(l.summaries)-1].end + uint64(len(entry.GetData())) + entryOverhead
	l.summaries = append(l.summaries, summary{entry.GetTerm(), end})
}

// Last returns the end of the log.
func (l *Log) Last() Position {
	return Position{l.summaries[len(l.summaries)-1].term, l.base + uint64(len(l.summaries)) - 1}
}

// At returns the position of an index. Its term is 0 if the log does not reach, or has discarded, it.
func (l *Log) At(index uint64) Position {
	term, _ := l.Term(index)
	return Position{term, index}
}

// Vote returns the stored term and the vote cast in it.
func (l *Log) Vote() (term, vote uint64) { return l.term, l.vote }

// Save makes a term, a vote and entries durable, with at most one sync. The entries replace any from their first index on.
func (l *Log) Save(term, vote uint64, entries []*raftpb.Entry) error {
	voted := term != l.term || vote != l.vote
	if !voted && len(entries) == 0 {
		return nil
	}
	batch := l.disk.NewBatch()
	if voted {
		l.term, l.vote = term, vote
		batch.SetNumbers(voteKey, term, vote)
	}
	if len(entries) > 0 && entries[0].GetIndex() <= l.Last().Index {
		first := entries[0].GetIndex()
		replaced := int(l.Last().Index + 1 - first)
		batch.DeleteRange(entryKey(first), entryKey(l.Last().Index+1))
		l.summaries = l.summaries[:len(l.summaries)-replaced]
		l.recent = slices.Clip(l.recent[:len(l.recent)-replaced]) // Raft may still hold the old ones
	}
	if len(entries) > 0 && l.Last().Unwritten() {
		l.identity = entries[0].GetTerm()
		batch.SetNumbers(identityKey, l.identity)
	}
	var value []byte
	for _, entry := range entries {
		value = append(binary.BigEndian.AppendUint64(value[:0], entry.GetTerm()), entry.GetData()...)
		batch.Set(entryKey(entry.GetIndex()), value)
		l.summarise(entry)
	}
	l.recent = append(l.recent, entries...)
	return l.disk.Commit(batch, true)
}

// Applied lets the entries up to index leave memory.
func (l *Log) Applied(index uint64) {
	l.applied = index
	for len(l.recent) > 0 {
		oldest := l.recent[0].GetIndex()
		if oldest > index || l.bytes(oldest-1, index) <= cachedBytes {
			return
		}
		l.recent = l.recent[1:]
	}
}

func (l *Log) bytes(after, through uint64) uint64 {
	return l.summaries[through-l.base].end - l.summaries[after-l.base].end
}

// Size returns the bytes of applied entries that the log still holds.
func (l *Log) Size() uint64 { return l.bytes(l.base, l.applied) }

// Trim discards applied entries, but leaves keep bytes of them, and all after needed.
// It does nothing until another keep bytes can go at once.
func (l *Log) Trim(keep, needed uint64) error {
	through := min(needed, l.applied)
	if l.Size() < 2*keep || through <= l.base || l.bytes(l.base, through) < keep {
		return nil
	}
	for through > l.base && l.bytes(through, l.applied) < keep {
		through--
	}
	if through == l.base {
		return nil
	}
	batch := l.disk.NewBatch()
	batch.DeleteRange(entryKey(l.base+1), entryKey(through+1))
	l.noteEnds(through, batch)
	l.summaries = slices.Clone(l.summaries[through-l.base:])
	l.base = through
	l.recent = l.recent[max(0, len(l.recent)-len(l.summaries)+1):]
	batch.SetNumbers(baseKey, l.summaries[0].term, l.base)
	return l.disk.Commit(batch, false)
}

// SetMembers gives the configuration that Raft is to start with.
func (l *Log) SetMembers(members *raftpb.ConfState) { l.members = members }

// InitialState implements raft.Storage.
func (l *Log) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return &raftpb.HardState{Term: new(l.term), Vote: new(l.vote), Commit: new(l.applied)}, l.members, nil
}

// Entries implements raft.Storage.
func (l *Log) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	if low <= l.base {
		return nil, raft.ErrCompacted
	}
	if high > l.Last().Index+1 {
		return nil, raft.ErrUnavailable
	}
	end := min(low+1, high)
	for end < high && l.bytes(low-1, end) <= maxSize {
		end++
	}
	if cached := l.Last().Index + 1 - uint64(len(l.recent)); low >= cached {
		return slices.Clip(l.recent[low-cached : end-cached]), nil
	}
	entries := make([]*raftpb.Entry, 0, end-low)
	err := l.scan(low, end, func(entry *raftpb.Entry) error {
		entries = append(entries, entry)
		return nil
	})
	if err == nil && len(entries) < cap(entries) {
		err = l.disk.Damaged(fmt.Errorf("log entry %d is missing", end-1))
	}
	if err != nil {
		// Raft panics at any other error. The disk's Failure stops the replica.
		_ = l.disk.Fail(err)
		return nil, raft.ErrCompacted
	}
	return entries, nil
}

// Term implements raft.Storage.
func (l *Log) Term(index uint64) (uint64, error) {
	switch {
	case index < l.base:
		return 0, raft.ErrCompacted
	case index > l.Last().Index:
		return 0, raft.ErrUnavailable
	}
	return l.summaries[index-l.base].term, nil
}

// LastIndex implements raft.Storage.
func (l *Log) LastIndex() (uint64, error) { return l.Last().Index, nil }

// FirstIndex implements raft.Storage.
func (l *Log) FirstIndex() (uint64, error) { return l.base + 1, nil }

// Snapshot implements raft.Storage. It holds no data: checkpoints travel outside Raft.
func (l *Log) Snapshot() (*raftpb.Snapshot, error) {
	if l.applied == 0 {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(l.applied), Term: new(l.At(l.applied).Term)}}, nil
}
