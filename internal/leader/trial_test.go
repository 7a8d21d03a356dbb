package leader_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/evaluator/shard"
	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/ledger/state/statetest"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

var schedulers = []string{"own", "second", "third"}

// testify connects every scheduler, with its deaths.
func (h *term) testify(deaths map[string][][]shard.Mark) {
	for _, name := range schedulers {
		h.members.Schedulers = append(h.members.Schedulers, cluster.Member{Name: name})
	}
	for _, name := range schedulers {
		h.dial(name).report(shard.Report{Deaths: deaths[name]})
	}
}

// blackBox returns what a scheduler would leave, if it died with these builds at work.
func (h *term) blackBox(atWork []shard.Mark) (marks []shard.Mark) {
	orders := h.peers[0].orders
	for _, mark := range atWork {
		accused := shard.Mark(0)
		if len(orders) > 0 {
			accused = orders[len(orders)-1].Accused
		}
		shard.NoteAtWork(func(mark shard.Mark) { marks = append(marks, mark) }, mark, accused)
	}
	return slices.Sorted(slices.Values(marks))
}

// Every build that has an evaluator is at work all the time, which makes the cause hardest to find.
func TestOnlyTheBuildsUnderWhichSchedulersKeepDyingAreEnded(t *testing.T) {
	for _, c := range []struct {
		builds     int
		poisons    []int
		mostDeaths int
	}{{1, []int{0}, leader.MaxDeaths}, {5, []int{0}, 5}, {5, []int{2}, 5}, {5, []int{4}, 5}, {6, []int{1, 4}, 10}, {300, []int{111}, 8}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			h := newTerm(t, statetest.New(t))
			var records []*wire.Build
			for i := range c.builds {
				records = append(records, h.submit(fmt.Sprint(i)).Record)
			}
			deaths, died := map[string][][]shard.Mark{}, 0
			// dies lets a term run until a poison has an evaluator.
			dies := func() (atWork []shard.Mark) {
				h = newTerm(t, h.ledger)
				h.testify(deaths)
				for range 600 {
					h.wait(time.Second)
					atWork = nil
					poisoned := false
					for i, record := range records {
						if b := h.Active(record.GetId()); b != nil && b.Evaluator() != "" {
							atWork, poisoned = append(atWork, shard.MarkOf(record)), poisoned || slices.Contains(c.poisons, i)
							if !b.Status.Rested {
								h.peers[slices.Index(schedulers, b.Evaluator())].tell(b, shard.Update{Status: shard.Status{Rested: true}})
							}
						}
					}
					if poisoned {
						return h.blackBox(atWork)
					}
				}
				return nil
			}
			for atWork := dies(); atWork != nil; atWork = dies() {
				name := schedulers[died%len(schedulers)]
				if deaths[name], died = append(deaths[name], atWork), died+1; died > c.mostDeaths {
					t.Fatalf("%d deaths", died)
				}
			}
			for i, record := range records {
				now, err := h.ledger.Build(record.GetId())
				failure := now.GetResult().GetFailure().GetName()
				if poison := slices.Contains(c.poisons, i); err != nil || poison && failure != string(step.LimitExceeded) || !poison && (failure != "" || h.Active(record.GetId()).Evaluator() == "") {
					t.Errorf("build %d has the failure %q, or does not go on: %v", i, failure, err)
				}
			}
		})
	}
}

func TestASchedulerThatAloneKeepsDyingEndsNoBuild(t *testing.T) {
	h := newTerm(t, statetest.New(t))
	marks := []shard.Mark{shard.InTurn, shard.MarkOf(h.submit("a").Record)}
	h = newTerm(t, h.ledger)
	h.testify(map[string][][]shard.Mark{"own": slices.Repeat([][]shard.Mark{marks}, 10)})
	h.wait(10 * time.Second)
	if b := h.Active("a"); b == nil || b.Evaluator() == "" || b.Evaluator() == "own" {
		t.Errorf("the build has ended, or is not with another scheduler: %+v", b)
	}
}

func TestABuildThatWasOnlyBesideThreeOthersCrashesGoesOn(t *testing.T) {
	h := newTerm(t, statetest.New(t))
	sound, deaths := shard.MarkOf(h.submit("sound").Record), map[string][][]shard.Mark{}
	for _, name := range schedulers {
		deaths[name] = [][]shard.Mark{slices.Sorted(slices.Values([]shard.Mark{sound, shard.MarkOf(h.submit("poison of " + name).Record)}))}
	}
	h = newTerm(t, h.ledger)
	h.testify(deaths)
	h.wait(3 * time.Minute)
	for _, id := range []string{"sound", "poison of own", "poison of second", "poison of third"} {
		if b := h.Active(id); b == nil || b.Evaluator() == "" {
			t.Errorf("build %q has ended, or is still held", id)
		}
	}
}

// Each death would otherwise have a new build in it, and none would prove anything.
func TestNewBuildsWaitWhileTheOneSuspectHasItsTurn(t *testing.T) {
	for _, poison := range []bool{false, true} {
		h := newTerm(t, statetest.New(t))
		mark, deaths := shard.MarkOf(h.submit("suspect").Record), map[string][][]shard.Mark{}
		var newcomers []string
		for died := 0; ; died++ {
			if died > leader.MaxDeaths+2 {
				t.Fatalf("%d deaths", died)
			}
			h = newTerm(t, h.ledger)
			h.testify(deaths)
			newcomers = append(newcomers, fmt.Sprint("newcomer ", died))
			h.submit(newcomers[died])
			for h.wait(time.Second); h.Active("suspect") != nil && h.Active("suspect").Evaluator() == ""; {
				h.wait(time.Second)
			}
			if h.Active("suspect") == nil || !poison && died == leader.MaxDeaths {
				break
			}
			atWork := []shard.Mark{mark}
			if b := h.Active(newcomers[died]); b.Evaluator() != "" {
				atWork = append(atWork, shard.MarkOf(b.Record))
			}
			name := schedulers[died%len(schedulers)]
			deaths[name] = append(deaths[name], h.blackBox(atWork))
		}
		if h.wait(3 * time.Minute); (h.Active("suspect") == nil) != poison {
			t.Errorf("poison is %v, and the suspect is %+v", poison, h.Active("suspect"))
		}
		for _, id := range newcomers {
			if b := h.Active(id); b == nil || b.Evaluator() == "" {
				t.Errorf("poison is %v, and %s has ended or is still held", poison, id)
			}
		}
	}
}

func TestABuildIsEndedOnlyAfterEnoughDeathsAndOneInItsTurn(t *testing.T) {
	for name, c := range map[string]struct {
		deaths       int
		inTurn, ends bool
	}{"guilty": {leader.MaxDeaths, true, true}, "too few": {leader.MaxDeaths - 1, true, false}, "never in its turn": {leader.MaxDeaths, false, false}} {
		h := newTerm(t, statetest.New(t))
		mark := shard.MarkOf(h.submit("a").Record)
		last := []shard.Mark{mark}
		if c.inTurn {
			last = []shard.Mark{shard.InTurn, mark}
		}
		h = newTerm(t, h.ledger)
		h.testify(map[string][][]shard.Mark{schedulers[0]: slices.Repeat([][]shard.Mark{{mark}}, c.deaths-1), schedulers[1]: {last}})
		if h.settle(); (h.Active("a") == nil) != c.ends {
			t.Errorf("%s: the build is %+v", name, h.Active("a"))
		}
	}
}

func TestTheDeathsOfTheOnlyVoterEndABuildButNotThoseOfANonVoter(t *testing.T) {
	for dying, ends := range map[string]bool{"own": true, "second": false} {
		h := newTerm(t, statetest.New(t))
		marks := []shard.Mark{shard.InTurn, shard.MarkOf(h.submit("a").Record)}
		h = newTerm(t, h.ledger)
		h.members.Schedulers = []cluster.Member{{Name: "own"}, {Name: "second", State: cluster.NonVoting}}
		p := h.dial(dying)
		p.report(shard.Report{Deaths: slices.Repeat([][]shard.Mark{marks}, leader.MaxDeaths)})
		h.settle()
		record, err := h.ledger.Build("a")
		if failure := record.GetResult().GetFailure().GetName(); err != nil || (failure == string(step.LimitExceeded)) != ends {
			t.Errorf("after the deaths of %s, the failure is %q: %v", dying, failure, err)
		}
	}
}
