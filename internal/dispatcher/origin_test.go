package dispatcher_test

import (
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/internal/wire"
)

func TestARerunNamesAllItsBuilds(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	rerun := wide("s", 1)
	rerun.Rerun = true
	wantOrigin := func(builds ...string) {
		t.Helper()
		origin := f.results[len(f.results)-1].GetStepSucceeded().GetOrigin()
		if !slices.Equal(origin.GetBuilds(), builds) || string(origin.GetStep()) != "s" || wire.ToDigest(origin.GetId()) != rerun.ID {
			t.Fatalf("got %v, want the builds %v", origin, builds)
		}
	}
	f.submit("first", "u", rerun)
	f.submit("joined", "u", rerun)
	report := success(f.take(b), "y")
	f.send(b, report)
	wantOrigin("first", "joined")

	f.elect() // no build has asked again when the result comes
	f.connect(b)
	f.send(b, report)
	wantOrigin("first")
}
