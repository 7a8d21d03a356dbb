package commit_test

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/ledger/commit"
)

func drain(q *commit.Queue) (entries, bytes int) {
	for entry := q.Next(); entry != nil; entry = q.Next() {
		entries, bytes = entries+1, bytes+len(entry)
	}
	return entries, bytes
}

func TestRaftGetsNoMoreThanTheBudget(t *testing.T) {
	var q commit.Queue
	for range 50_000 {
		q.Add(make([]byte, 300))
	}
	q.Add(make([]byte, 10<<20))
	for entries, bytes := drain(&q); entries > 0; entries, bytes = drain(&q) {
		if bytes > 3*commit.WindowBytes/2 || q.Flow().InFlight != int64(bytes) {
			t.Fatalf("%d bytes went out, and the flow is %+v", bytes, q.Flow())
		}
		q.Applied(entries)
	}
	if flow := q.Flow(); flow.Queued != 0 || flow.InFlight != 0 || flow.Applied != flow.Proposed {
		t.Errorf("at the end, the flow is %+v", flow)
	}
}

func TestBacklogIsAsOldAsItsOldestSmallFact(t *testing.T) {
	var q commit.Queue
	m, now := commit.NewMeter(), time.Now()
	after := func(do func()) time.Duration {
		do()
		m.Note(q.Flow(), now, now)
		now = now.Add(time.Second)
		return m.Backlog(now).Wait / time.Second
	}
	small := func() { q.Add([]byte("fact")); q.Next() }
	applied := func() { q.Applied(1) }
	got := [...]time.Duration{after(small), after(small), after(applied), after(applied), after(func() { q.Add(make([]byte, 1<<20)) })}
	if want := [...]time.Duration{1, 2, 2, 0, 0}; got != want || m.Backlog(now).Bytes != 1<<20 {
		t.Errorf("waited %d s, want %d; then %+v", got, want, m.Backlog(now))
	}
}
