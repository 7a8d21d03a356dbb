package leader_test

import (
	"strings"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/ledger/state/statetest"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestADeadCacheNodeGoesOnlyWithProofFromThoseThatStay(t *testing.T) {
	intact, newcomer := &wire.ProbeResponse{Settled: true, Intact: true}, &wire.ProbeResponse{Settled: true}
	damaged := &wire.ProbeResponse{Settled: true, Losses: 1}
	for name, c := range map[string]struct {
		others [3]*wire.ProbeResponse
		waits  bool
	}{
		"all are intact":              {[3]*wire.ProbeResponse{intact, intact, intact}, false},
		"two newcomers":               {[3]*wire.ProbeResponse{intact, newcomer, newcomer}, false},
		"it was alone":                {[3]*wire.ProbeResponse{newcomer, newcomer, newcomer}, true},
		"one has found a rotten copy": {[3]*wire.ProbeResponse{intact, intact, damaged}, true},
	} {
		answers := map[string]*wire.ProbeResponse{"b": c.others[0], "c": c.others[1], "d": c.others[2]}
		handover := leader.Handover{
			Members: cluster.Members{Caches: []cluster.Member{{Name: "a", State: cluster.Leaving}, {Name: "b"}, {Name: "c"}, {Name: "d"}}},
			Report:  func(name string) leader.CacheReport { return leader.CacheReport{}.After(answers[name], time.Minute) },
			Starts:  func(string) int { return 1 },
		}
		if awaited := handover.Awaited("a", false); (awaited != "") != c.waits || c.waits && !strings.Contains(awaited, "only copy") {
			t.Errorf("%s: it waits for %q", name, awaited)
		}
		if awaited := handover.Awaited("a", true); awaited != "" {
			t.Errorf("%s: by force, it waits for %q", name, awaited)
		}
	}
}

func TestANodeThatNeverTakesUpItsDrainGoesByForce(t *testing.T) {
	for revision, waits := range map[uint64]bool{1: false, 2: true} {
		handover := leader.Handover{
			Members: cluster.Members{Revision: 2, Caches: []cluster.Member{{Name: "a", State: cluster.Leaving}, {Name: "b"}, {Name: "c"}}},
			Report: func(name string) leader.CacheReport {
				if name == "a" {
					return leader.CacheReport{Answer: &wire.ProbeResponse{Revision: revision}}
				}
				return leader.CacheReport{Answer: &wire.ProbeResponse{Revision: 2, Settled: true}}
			},
		}
		if forced := handover.Awaited("a", true); (forced != "") != waits || handover.Awaited("a", false) == "" {
			t.Errorf("at revision %d, by force, it waits for %q", revision, forced)
		}
	}
}

func TestADrainCountsOnlyNodesThatCanStore(t *testing.T) {
	for name, answer := range map[string]*wire.ProbeResponse{"sound": {}, "cut off": {CutOff: true}, "failing": {WritesFail: true}} {
		handover := leader.Handover{
			Members: cluster.Members{Caches: []cluster.Member{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d"}}},
			Report: func(node string) leader.CacheReport {
				if node == "b" {
					return leader.CacheReport{Answer: answer}
				}
				return leader.CacheReport{Answer: &wire.ProbeResponse{}}
			},
		}
		if err := handover.MayDrain("a"); (err == nil) != (name == "sound") {
			t.Errorf("beside a node that is %s: %v", name, err)
		}
		if err := handover.MayDrain("b"); err != nil {
			t.Errorf("for the node that is %s: %v", name, err)
		}
	}
}

func TestNoDrainBeginsWhileTheBucketIsOut(t *testing.T) {
	handover := leader.Handover{
		Members: cluster.Members{Caches: []cluster.Member{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d"}}},
		Report:  func(string) leader.CacheReport { return leader.CacheReport{Answer: &wire.ProbeResponse{CutOff: true}} },
	}
	if handover.MayDrain("a") == nil {
		t.Error("it was not refused")
	}
}

func TestARemovalSaysThatANodeLacksRoom(t *testing.T) {
	handover := leader.Handover{
		Members: cluster.Members{Caches: []cluster.Member{{Name: "a", State: cluster.Leaving}, {Name: "b"}, {Name: "c"}}},
		Report: func(name string) leader.CacheReport {
			return leader.CacheReport{Answer: &wire.ProbeResponse{Settled: name == "b", LacksRoom: name == "c"}}
		},
	}
	if awaited := handover.Awaited("a", false); !strings.HasPrefix(awaited, "c to have room") {
		t.Errorf("it waits for %q", awaited)
	}
}

func TestALossThatANodeFindsReachesTheScheduler(t *testing.T) {
	doubts, ledger := 0, statetest.New(t)
	watch := leader.NewCacheWatch(func() cluster.Members { return cluster.Members{} }, func() { doubts++ })
	for _, losses := range []uint64{0, 0, 1, 1, 3} {
		watch.Probe("a", ledger, nil).Answered(&wire.ProbeResponse{Incarnation: 1, Intact: true, Losses: losses}, 0)
	}
	if doubts != 3 {
		t.Errorf("a start and two losses gave %d doubts", doubts)
	}
}

func TestTheCalendarCatchesUpWithTheCacheBeforeANodeGivesReceipts(t *testing.T) {
	h := newTerm(t, statetest.New(t))
	watch := leader.NewCacheWatch(func() cluster.Members { return h.members }, func() {})
	probe := func() *wire.ProbeRequest {
		p := watch.Probe("a", h.ledger, h.Leader)
		p.Answered(&wire.ProbeResponse{Incarnation: 1, Period: 80}, 0)
		h.settle()
		h.pass(leader.Durable)
		return p.Request
	}
	if probe(); probe().GetRecordedIncarnation() != 0 {
		t.Error("the node was recorded in period 0")
	}
	h.wait(leader.TickInterval)
	if probe(); probe().GetRecordedIncarnation() != 1 || h.ledger.Period() != 80 || h.ledger.Horizon() != 0 {
		t.Errorf("the period is %d and the horizon %d, and the node is told %v", h.ledger.Period(), h.ledger.Horizon(), probe())
	}
}

func TestACacheIsFullOnceTooFewNodesHaveRoomForANewBuild(t *testing.T) {
	members := cluster.Members{Caches: []cluster.Member{{Name: "a"}, {Name: "b"}, {Name: "c"}}}
	watch, ledger := leader.NewCacheWatch(func() cluster.Members { return members }, func() {}), statetest.New(t)
	for i, name := range []string{"a", "b"} {
		watch.Probe(name, ledger, nil).Answered(&wire.ProbeResponse{NearlyFull: true}, 0)
		if full := watch.Refuses("ada") != ""; full != (i == 1) {
			t.Errorf("with %d nodes nearly full, full is %t", i+1, full)
		}
	}
	if !watch.Writable() {
		t.Error("accepted builds cannot write")
	}
}

func TestAShortCacheRefusesOnlyTheUsersThatTooManyNodesName(t *testing.T) {
	members := cluster.Members{Caches: []cluster.Member{{Name: "a"}, {Name: "b"}, {Name: "c"}}}
	watch, ledger := leader.NewCacheWatch(func() cluster.Members { return members }, func() {}), statetest.New(t)
	for name, refused := range map[string][]string{"a": {"hog", "bob"}, "b": {"hog"}, "c": nil} {
		answer := &wire.ProbeResponse{NearlyFull: true, TakesOthers: true, RefusedUsers: wire.FromNames(refused)}
		watch.Probe(name, ledger, nil).Answered(answer, 0)
	}
	for user, want := range map[string]string{"ada": "", "bob": "", "hog": "the cache is full: " + wire.OverShare} {
		if got := watch.Refuses(user); got != want {
			t.Errorf("%s: got %q", user, got)
		}
	}
}
