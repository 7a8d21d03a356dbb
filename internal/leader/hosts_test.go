package leader_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/evaluator/shard"
	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/ledger/state/statetest"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/owner"
	"github.com/quarrylabs/quarry/internal/wire"
)

type unreadStream[M any] struct{}

func (unreadStream[M]) Send(M)  {}
func (unreadStream[M]) HangUp() {}

// A divided term has cells on the followers a and b, and an evaluator on c. They say what the test sets.
type divided struct {
	*term
	evaluator *leader.Evaluator
	memory    float64 // of the evaluator
	unheard   []string
	ready     bool   // the cells have their builders
	behind    uint64 // by which all fall further behind in each tick's two facts
	lag       uint64
	moreFacts int           // in each tick
	cellWait  time.Duration // of the evaluator
}

func newDivided(t *testing.T, builds int) *divided {
	d := &divided{term: &term{t: t, ledger: statetest.New(t), pulses: true}}
	table := &wire.FarmDivided{Table: &wire.CellTable{Cells: 2, Fixed: true}}
	facts := []*wire.Fact{{Kind: &wire.Fact_FarmDivided{FarmDivided: table}}}
	for i := range builds {
		facts = append(facts, &wire.Fact{Kind: &wire.Fact_BuildAccepted{BuildAccepted: acceptance(fmt.Sprint(i))}})
	}
	statetest.Apply(t, d.ledger, 1, facts...)
	d.Leader = leader.New(leader.Config{
		Name: "own", Term: 1, Ledger: d.ledger, StepsBytes: 1 << 30, BusyFacts: 100,
		Caches:   leader.NewCacheWatch(func() cluster.Members { return d.members }, func() {}),
		Hosts:    func() []string { return []string{"a", "b", "c"} },
		IsSilent: func(name string) bool { return name == "c" && !d.pulses },
	}, d.term)
	d.Resume()
	d.Appoint(func(appointment leader.Appointment) (leader.CellStream, owner.Stream) {
		d.begun = append(d.begun, appointment)
		return unreadStream[*message.Orders]{}, unreadStream[*message.Requests]{}
	})
	d.evaluator, _ = d.ConnectEvaluator("c", unreadStream[*shard.Orders]{})
	d.run(time.Second)
	return d
}

func (d *divided) run(duration time.Duration) {
	for range duration / leader.TickInterval {
		d.Propose(&wire.Fact{}, &wire.Fact{})
		for range d.moreFacts {
			d.Propose(&wire.Fact{})
		}
		facts := d.proposed
		d.proposed, d.lag = nil, d.lag+d.behind
		d.Applied(statetest.Apply(d.t, d.ledger, 1, facts...))
		applied := d.ledger.Position().Facts - d.lag
		load := shard.Load{Applied: applied, Memory: d.memory, CellWait: d.cellWait}
		d.Report(d.evaluator, unreadStream[*shard.Orders]{}, &shard.Report{Load: load})
		for _, appointment := range d.begun {
			summary := &message.Summary{Applied: applied, Peers: 1, Unheard: d.unheard, Ready: d.ready}
			d.HearCell(appointment.Epoch, &message.Report{Summary: summary})
		}
		d.Tick()
	}
}

func (d *divided) hasReplaced() bool { return len(d.begun) != 2 }

func TestCellsAreReplacedForAnEvaluatorThatTheyMissOnlyIfTheLeaderHasItsPulses(t *testing.T) {
	for _, pulses := range []bool{false, true} {
		d := newDivided(t, 0)
		d.pulses, d.unheard = pulses, []string{"c"}
		if d.run(5 * time.Second); d.hasReplaced() != pulses {
			t.Errorf("with pulses %v, two cells have had %d epochs", pulses, len(d.begun))
		}
	}
}

func TestAnEvaluatorThatIsFullGetsNoCell(t *testing.T) {
	for memory, want := range map[float64]string{0.5: "c", 1.5: "own"} {
		d := newDivided(t, 0)
		d.memory = memory
		d.run(time.Second)
		d.Replace(d.begun[0].Epoch)
		if d.run(time.Second); len(d.begun) != 3 || d.begun[2].Host != want {
			t.Errorf("with its memory at %v, the epochs were %v", memory, d.begun)
		}
	}
}

func TestCellsThatGetOnStayUnderManyBuildsThoughLittleIsRecorded(t *testing.T) {
	for builds, replaced := range map[int]bool{1: true, manyBuilds: false} {
		d := newDivided(t, builds)
		d.behind = 1
		if d.run(20 * time.Second); d.hasReplaced() != replaced {
			t.Errorf("under %d builds, two cells have had %d epochs", builds, len(d.begun))
		}
	}
}

func TestACellMovesFromANonVoterToAVoterOnlyWhileTheFarmIsIdle(t *testing.T) {
	for builds, hosts := range map[int]string{0: "[a b c]", 1: "[a b]"} {
		d := newDivided(t, builds)
		d.ready, d.members.Schedulers = true, []cluster.Member{
			{Name: "own"}, {Name: "b"}, {Name: "c"},
			{Name: "a", State: cluster.NonVoting}, {Name: "d", State: cluster.NonVoting},
		}
		d.run(20 * time.Second)
		var had []string
		for _, appointment := range d.begun {
			had = append(had, appointment.Host)
		}
		if fmt.Sprint(had) != hosts {
			t.Errorf("under %d builds, the cells were on %v", builds, had)
		}
	}
}

func TestCellsThatLiveStayThroughSecondsOfTroubleInAnOverload(t *testing.T) {
	for cellWait, replaced := range map[time.Duration]bool{0: true, time.Second: false} {
		d := newDivided(t, manyBuilds)
		d.moreFacts, d.cellWait = 20, cellWait
		d.run(4 * time.Second)
		d.unheard = []string{"c"}
		if d.run(9 * time.Second); d.hasReplaced() != replaced {
			t.Errorf("with a wait of %v, two cells have had %d epochs", cellWait, len(d.begun))
		}
		if d.run(3 * time.Second); !replaced && len(d.begun) != 3 {
			t.Errorf("after 12 s, two cells have had %d epochs, where one should have moved", len(d.begun))
		}
	}
}
