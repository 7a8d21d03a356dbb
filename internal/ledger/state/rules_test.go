package state

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/ledger/ledgertest"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

func must(t testing.TB, err error) {
	if err != nil {
		t.Helper()
		t.Fatal(err)
	}
}

func open(t testing.TB, fs vfs.FS, dir string) *State {
	d, err := disk.Lock(fs, dir)
	must(t, err)
	must(t, d.Open())
	t.Cleanup(func() { must(t, d.Close()) })
	s := New(d)
	must(t, s.Load())
	return s
}

func apply(t testing.TB, s *State, facts ...*wire.Fact) []Outcome {
	outcomes, err := s.Apply(s.Applied()+1, facts)
	must(t, err)
	return outcomes
}

func accepted(id, user string, receipts ...*wire.Receipt) *wire.Fact {
	return &wire.Fact{Kind: &wire.Fact_BuildAccepted{BuildAccepted: &wire.BuildAccepted{
		Id: id, Request: &wire.BuildRequest{User: []byte(user)}, Receipts: receipts, Time: 7,
	}}}
}

func finished(id string, failure step.FailureName) *wire.Fact {
	return &wire.Fact{Kind: &wire.Fact_BuildFinished{BuildFinished: &wire.BuildFinished{
		Id: id, Result: &wire.BuildResult{Failure: &wire.Failure{Name: string(failure)}}, Time: 9,
	}}}
}

func image(platform, name string) *wire.Fact {
	return &wire.Fact{Kind: &wire.Fact_PlatformImage{PlatformImage: &wire.PlatformImage{Platform: platform, Image: []byte(name)}}}
}

func started(receipt *wire.Receipt) *wire.Fact {
	return &wire.Fact{Kind: &wire.Fact_CacheStarted{CacheStarted: receipt}}
}

func seen(name string, up bool) *wire.Fact {
	return &wire.Fact{Kind: &wire.Fact_BuilderSeen{BuilderSeen: &wire.BuilderSeen{Name: name, Up: up}}}
}

type turn struct {
	fact *wire.Fact
	want Verdict
}

// play applies the facts as one batch, singly, and singly with memory lost after each. All must give the same.
func play(t *testing.T, turns []turn, check func(*testing.T, *State, []Outcome)) {
	var facts []*wire.Fact
	for _, turn := range turns {
		facts = append(facts, turn.fact)
	}
	for _, way := range []struct {
		batch  int
		reload bool
	}{{len(facts), false}, {1, false}, {1, true}} {
		t.Run(fmt.Sprintf("%+v", way), func(t *testing.T) {
			s := open(t, vfs.NewMem(), "/ledger")
			var outcomes []Outcome
			for batch := range slices.Chunk(facts, way.batch) {
				if outcomes = append(outcomes, apply(t, s, batch...)...); way.reload {
					must(t, s.Load())
				}
			}
			for i, outcome := range outcomes {
				if outcome.Verdict != turns[i].want || outcome.Index != uint64(i+1) || outcome.Fact != facts[i] {
					t.Errorf("fact %d is %v at index %d; want %v", i+1, outcome.Verdict, outcome.Index, turns[i].want)
				}
			}
			check(t, s, outcomes)
		})
	}
}

func TestFirstResultWinsAndEachOtherIsFlaggedOnce(t *testing.T) {
	x, y, z := ledgertest.Result(1, "x"), ledgertest.Result(1, "y"), ledgertest.Result(1, "z")
	digest := func(fact *wire.Fact) string {
		return string(fact.GetStepSucceeded().GetEntry().GetOutputs()[0].GetDigest())
	}
	play(t, []turn{{x, Recorded}, {x, Repeated}, {y, Differs}, {y, Differs}, {z, Differs}, {x, Repeated}}, func(t *testing.T, s *State, outcomes []Outcome) {
		for _, outcome := range outcomes {
			if outcome.Entry.Index != 1 || string(outcome.Entry.Outputs[0].Digest[:]) != digest(x) {
				t.Errorf("fact %d left the entry %+v", outcome.Index, outcome.Entry)
			}
		}
		var rejected []string
		must(t, s.EachConflict(func(conflict *wire.Conflict) error {
			if string(conflict.GetRecorded()[0].GetDigest()) != digest(x) {
				t.Errorf("the conflict %v misquotes the trace", conflict)
			}
			rejected = append(rejected, string(conflict.GetRejected()[0].GetDigest()))
			return nil
		}))
		if len(rejected) != 2 || !slices.Contains(rejected, digest(y)) || !slices.Contains(rejected, digest(z)) {
			t.Errorf("rejected: %x", rejected)
		}
	})
}

func TestStaleReceiptsRecordNothing(t *testing.T) {
	old, current := &wire.Receipt{Node: "cache-1", Incarnation: 1}, &wire.Receipt{Node: "cache-1", Incarnation: 2}
	play(t, []turn{
		{ledgertest.Result(1, "x", old), Stale},
		{started(old), Recorded},
		{ledgertest.Result(1, "x", old), Recorded},
		{accepted("kept", "ada", old), Recorded},
		{started(current), Recorded},
		{started(current), Repeated},
		{ledgertest.Result(1, "x", old), Stale},
		{ledgertest.Result(2, "x", current, old), Stale},
		{accepted("kept", "ada", old), Stale},
		{accepted("kept", "ada", current), Repeated},
		{accepted("refused", "ada", old), Stale},
	}, func(t *testing.T, s *State, _ []Outcome) {
		entries, err := s.Lookup([]step.ID{ledgertest.Step(1), ledgertest.Step(2)})
		must(t, err)
		if entries[0] == nil || entries[1] != nil || len(s.Unfinished()) != 1 || s.Incarnation("cache-1") != 2 {
			t.Errorf("entries %v, builds %v, incarnation %d", entries, s.Unfinished(), s.Incarnation("cache-1"))
		}
	})
}

func TestABuildIsAcceptedOnceAndEndsOnce(t *testing.T) {
	play(t, []turn{
		{finished("a", step.Cancelled), Unknown},
		{accepted("a", "ada"), Recorded},
		{accepted("a", "ada"), Repeated},
		{accepted("a", "bob"), Differs},
		{finished("a", step.Cancelled), Recorded},
		{finished("a", step.Timeout), Repeated},
		{accepted("a", "ada"), Repeated},
		{&wire.Fact{}, Unknown},
	}, func(t *testing.T, s *State, outcomes []Outcome) {
		build, err := s.Build("a")
		must(t, err)
		if build.GetAcceptedIndex() != 2 || build.GetFinishedIndex() != 5 || build.GetResult().GetFailure().GetName() != string(step.Cancelled) {
			t.Errorf("the build is %v", build)
		}
		if len(s.Unfinished()) != 0 || outcomes[1].Build.GetResult() != nil {
			t.Errorf("unfinished: %v; as accepted: %v", s.Unfinished(), outcomes[1].Build)
		}
	})
}

func TestABuildKeepsItsFirstImageForEachPlatform(t *testing.T) {
	play(t, []turn{
		{image("linux", "1"), Recorded},
		{accepted("z", "ada"), Recorded},
		{accepted("ended", "ada"), Recorded},
		{finished("ended", step.Cancelled), Recorded},
		{image("linux", "2"), Recorded},
		{accepted("a", "ada"), Recorded},
		{image("arm", "3"), Recorded},
		{image("arm", "3"), Repeated},
		{seen("builder-1", true), Recorded},
		{seen("builder-1", false), Recorded},
	}, func(t *testing.T, s *State, outcomes []Outcome) {
		var got string
		for _, build := range s.Unfinished() {
			for _, held := range build.GetImages() {
				got += fmt.Sprintf("%s:%s=%s ", build.GetId(), held.GetPlatform(), held.GetImage())
			}
		}
		if got != "z:arm=3 z:linux=1 a:arm=3 a:linux=2 " || outcomes[4].Pinned != nil || !slices.Equal(outcomes[6].Pinned, []string{"z", "a"}) {
			t.Errorf("images %q, pinned %v and %v", got, outcomes[4].Pinned, outcomes[6].Pinned)
		}
		if builders := s.Builders(); len(s.Images()) != 2 || len(builders) != 1 || builders[0].GetUp() {
			t.Errorf("images %v, builders %v", s.Images(), builders)
		}
	})
}
