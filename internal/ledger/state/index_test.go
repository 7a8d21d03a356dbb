package state

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/ledger/ledgertest"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

var (
	family      = content.Sum([]byte("family"))
	fingerprint = content.Sum([]byte("fingerprint"))
)

func recordRef(number int) content.Ref { return content.RefOf(fmt.Append(nil, number)) }

func observed(id int, output string, record int) *wire.Fact {
	fact := ledgertest.Result(id, output)
	result := fact.GetStepSucceeded()
	result.Entry.Observed, result.Family, result.Fingerprint = wire.FromRef(recordRef(record)), family[:], fingerprint[:]
	return fact
}

func wantRecords(t *testing.T, s *State, until uint64, numbers ...int) {
	t.Helper()
	var want []content.Ref
	for _, number := range numbers {
		want = append(want, recordRef(number))
	}
	got, err := s.Records([]content.Digest{{0xff}, family, {}}, until)
	if must(t, err); !slices.Equal(got[1], want) || got[0] != nil || got[2] != nil {
		t.Errorf("at %d, got %v; want records %v", until, got, numbers)
	}
}

func wantMatch(t *testing.T, s *State, record int, want step.ID) {
	t.Helper()
	ids, err := s.Matches([]content.Digest{step.MatchKey(family, recordRef(record).Digest, fingerprint)})
	if must(t, err); ids[0] != want {
		t.Errorf("record %d leads to %s, want %s", record, ids[0], want)
	}
}

func TestOnlyNewEntriesAreFiledAndTheFirstWins(t *testing.T) {
	play(t, []turn{
		{observed(1, "x", 1), Recorded},
		{observed(2, "y", 1), Recorded},
		{observed(1, "z", 2), Differs},
		{observed(1, "x", 3), Repeated},
		{observed(3, "x", 4), Recorded},
	}, func(t *testing.T, s *State, outcomes []Outcome) {
		wantRecords(t, s, math.MaxUint64, 4, 1)
		wantRecords(t, s, 4, 1)
		wantRecords(t, s, 0)
		wantMatch(t, s, 1, outcomes[0].Entry.ID)
		wantMatch(t, s, 2, step.ID{})
		if got := outcomes[3].Entry.Observed; got != recordRef(1) {
			t.Errorf("the entry's record is %v", got)
		}
	})
}

func TestRecordComesBackAmongThousands(t *testing.T) {
	const records = 2000
	var turns []turn
	for i := range records + 1 {
		turns = append(turns, turn{observed(i, "x", i%records), Recorded})
	}
	want := []int{0}
	for len(want) <= records {
		want = append(want, records-len(want))
	}
	play(t, turns, func(t *testing.T, s *State, outcomes []Outcome) {
		wantRecords(t, s, math.MaxUint64, want...)
		wantMatch(t, s, 0, outcomes[0].Entry.ID)
	})
}

func TestRecordsMoveToGroupsAlikeInAnyBatches(t *testing.T) {
	group := content.Sum([]byte("group"))
	move := func(index uint64, record int, probe string) *wire.Fact {
		one := &wire.RecordMove{Family: family[:], Index: index, Record: wire.FromRef(recordRef(record)), Group: group[:], Divided: family[:], Probe: []byte(probe)}
		return &wire.Fact{Kind: &wire.Fact_RecordsMoved{RecordsMoved: &wire.RecordsMoved{Moves: []*wire.RecordMove{one}}}}
	}
	play(t, []turn{
		{observed(1, "x", 1), Recorded},
		{observed(2, "x", 2), Recorded},
		{observed(3, "x", 3), Recorded},
		{move(3, 3, "probe"), Recorded},
		{move(2, 2, ""), Recorded},
		{move(3, 3, "probe"), Recorded},
		{observed(4, "x", 2), Recorded}, // which the family no longer lists
	}, func(t *testing.T, s *State, outcomes []Outcome) {
		wantRecords(t, s, math.MaxUint64, 2, 1)
		wantRecords(t, s, 6, 1)
		wantMatch(t, s, 3, outcomes[2].Entry.ID)
		records, err := s.Records([]content.Digest{group}, math.MaxUint64)
		if must(t, err); !slices.Equal(records[0], []content.Ref{recordRef(3), recordRef(2)}) {
			t.Errorf("the group has %v", records[0])
		}
		probes, err := s.Probes([]content.Digest{group, family})
		if must(t, err); fmt.Sprintf("%s", probes) != "[[] [probe]]" {
			t.Errorf("the probes are %s", probes)
		}
	})
}
