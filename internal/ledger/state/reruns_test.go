package state

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/ledger/ledgertest"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestAFailedCheckKeepsItsAgreedRerunsUntilItIsForgotten(t *testing.T) {
	s := open(t, vfs.NewMem(), "ledger")
	builds := map[string]*wire.Build{}
	accept := func(name string) *wire.Build {
		fact := accepted(name, "u")
		fact.GetBuildAccepted().Request.Check = name != "no check"
		return apply(t, s, fact)[0].Build
	}
	rerun := func(output string, builds ...string) {
		fact, id := ledgertest.Result(1, output), ledgertest.Step(1)
		fact.GetStepSucceeded().Origin = &wire.Origin{Builds: builds, Id: id[:], Step: []byte("name")}
		apply(t, s, fact)
	}
	finish := func(name string, result *wire.BuildResult) {
		apply(t, s, &wire.Fact{Kind: &wire.Fact_BuildFinished{BuildFinished: &wire.BuildFinished{Id: name, Result: result}}})
	}
	expect := func(counts map[string]int) {
		t.Helper()
		must(t, s.Load())
		for name, build := range builds {
			spans, err := s.AgreedReruns(build)
			if must(t, err); len(spans) != counts[name] || len(spans) > 0 && wire.ToDigest(spans[0].GetId()) != ledgertest.Step(1) {
				t.Errorf("%s has the reruns %v", name, spans)
			}
		}
	}
	for _, name := range []string{"fails", "succeeds", "id is taken", "differs", "ended", "no check"} {
		builds[name] = accept(name)
	}
	cancelled := &wire.BuildResult{Failure: &wire.Failure{Name: string(step.Cancelled)}}
	finish("ended", cancelled)
	rerun("usual")
	rerun("odd", "differs")
	rerun("usual", "fails", "succeeds", "id is taken", "ended", "no check", "unknown")
	rerun("usual", "fails")
	finish("fails", cancelled)
	finish("id is taken", cancelled)
	finish("succeeds", nil)
	expect(map[string]int{"fails": 1, "id is taken": 1})

	apply(t, s, &wire.Fact{Kind: &wire.Fact_TimePassed{TimePassed: &wire.TimePassed{Age: 1, Period: 1, ForgetBefore: 2}}})
	builds["its taker"] = accept("id is taken")
	rerun("usual", "id is taken")
	apply(t, s, &wire.Fact{Kind: &wire.Fact_BuildsForgotten{BuildsForgotten: &wire.BuildsForgotten{Ids: []string{"fails", "id is taken"}}}})
	expect(map[string]int{"its taker": 1})
}
