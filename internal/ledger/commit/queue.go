package commit

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// EntryBytes is the size at which a batch of facts is closed.
	EntryBytes = 256 << 10
	// WindowBytes is the budget of bytes in flight. It carries 100,000 results a second while a commit takes 50 ms.
	WindowBytes = 2 << 20
	// PartBytes is the largest fact that travels whole, and the size of a larger one's parts.
	PartBytes = 128 << 10
	// partsInFlight is how many parts a small fact may have to wait for.
	partsInFlight = 2

	// factsField is the number of FactBatch.facts. Encoded batches concatenate.
	factsField = 1
)

// A Queue turns encoded facts into log entries. Its zero value is empty.
//
// A log is applied in order, so whatever Raft has been given delays all that follows. A Queue
// therefore gives it a bounded number of bytes, and cuts a large fact into parts that others can pass.
type Queue struct {
	batches [][]byte    // of small facts; the last may still grow
	large   []largeFact // facts of over PartBytes, in order
	offset  int         // how much of large[0] has gone out

	flying []entry // that Next has given and that are not applied, in order
	parts  int     // among those
	flow   Flow
}

type largeFact struct {
	data      []byte
	followers [][]byte // facts that are queued once it has gone out
}

type entry struct {
	bytes int64
	part  bool // it holds a part of a large fact
}

// A Flow says how far one term's proposals have come.
type Flow struct {
	Term uint64
	// Queued are the bytes that wait for the budget, and InFlight those that Raft has and has not applied.
	Queued, InFlight int64
	// Proposed and Applied count the bytes of the small facts, which keep their order.
	Proposed, Applied uint64
	// Logged is the index of the last entry, and Acknowledged that of the last which a majority has.
	Logged, Acknowledged uint64
}

// Flow returns the counts of bytes.
func (q *Queue) Flow() Flow { return q.flow }

// Reset empties the queue.
func (q *Queue) Reset() { *q = Queue{} }

// Add queues an encoded fact.
func (q *Queue) Add(fact []byte) {
	if len(fact) > PartBytes {
		q.large = append(q.large, largeFact{data: fact})
		q.flow.Queued += int64(len(fact))
		return
	}
	if len(q.batches) == 0 || len(q.batches[len(q.batches)-1]) >= EntryBytes {
		q.batches = append(q.batches, nil)
	}
	batch := &q.batches[len(q.batches)-1]
	before := len(*batch)
	*batch = protowire.AppendBytes(protowire.AppendTag(*batch, factsField, protowire.BytesType), fact)
	q.flow.Queued += int64(len(*batch) - before)
	q.flow.Proposed += uint64(len(*batch) - before)
}

// AddLast is Add for a fact that must not pass a large one.
func (q *Queue) AddLast(fact []byte) {
	if len(q.large) == 0 {
		q.Add(fact)
		return
	}
	last := &q.large[len(q.large)-1]
	last.followers = append(last.followers, fact)
}

// Next returns an encoded FactBatch for the log, or nil if there is none or the budget is spent.
// Parts have a budget of their own, so neither kind starves the other.
func (q *Queue) Next() (data []byte) {
	var part bool
	switch {
	case len(q.batches) > 0 && q.flow.InFlight < WindowBytes:
		data = pop(&q.batches)
		q.flow.Queued -= int64(len(data))
	case len(q.large) > 0 && q.parts < partsInFlight:
		data, part = q.nextPart(), true
		q.parts++
	default:
		return nil
	}
	q.flying = append(q.flying, entry{int64(len(data)), part})
	q.flow.InFlight += int64(len(data))
	return data
}

func (q *Queue) nextPart() []byte {
	rest := q.large[0].data[q.offset:]
	part := &wire.FactPart{Offset: uint64(q.offset), Data: rest[:min(len(rest), PartBytes)], Last: len(rest) <= PartBytes}
	q.flow.Queued -= int64(len(part.Data))
	if q.offset += len(part.Data); part.Last {
		for _, fact := range pop(&q.large).followers {
			q.Add(fact)
		}
		q.offset = 0
	}
	data, _ := proto.Marshal(&wire.FactBatch{Facts: []*wire.Fact{{Kind: &wire.Fact_Part{Part: part}}}}) // only text can fail
	return data
}

// Applied says that so many more of the entries that Next gave have been applied.
func (q *Queue) Applied(entries int) {
	for range min(entries, len(q.flying)) {
		e := pop(&q.flying)
		if q.flow.InFlight -= e.bytes; e.part {
			q.parts--
		} else {
			q.flow.Applied += uint64(e.bytes)
		}
	}
}

func pop[T any](list *[]T) (first T) {
	first, (*list)[0] = (*list)[0], first // so that its memory is freed
	*list = (*list)[1:]
	return first
}
