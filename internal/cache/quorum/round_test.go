package quorum_test

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/quarrylabs/quarry/internal/cache/quorum"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/placement"
)

func table(nodes int) placement.Table {
	var members []cluster.Member
	for i := range nodes {
		members = append(members, cluster.Member{Name: fmt.Sprint("cache-", i)})
	}
	return placement.New(members, false)
}

func TestAskingAllOwnersFindsBlobsMissingInOneRoundTrip(t *testing.T) {
	refs := []content.Ref{content.RefOf([]byte{1}), content.RefOf([]byte{2}), content.RefOf([]byte{3})}
	round := quorum.NewRound(quorum.Find, table(3), refs, 0)
	round.AskAllOwners()
	for _, request := range round.Next() {
		for _, blob := range request.Blobs {
			round.Answer(request.Node, blob, quorum.No)
		}
	}
	if more := round.Next(); len(more) > 0 || !round.Decided() {
		t.Fatalf("the round goes on, with %v", more)
	}
}

func TestAskingOneOwnerTakesOneAnswerForEachBlob(t *testing.T) {
	refs := []content.Ref{content.RefOf([]byte{1}), content.RefOf([]byte{2})}
	round, answers := quorum.NewRound(quorum.Check, table(5), refs, 0), 0
	round.AskOneOwner()
	for _, request := range round.Next() {
		for _, blob := range request.Blobs {
			answers++
			round.Answer(request.Node, blob, []quorum.Reply{quorum.Yes, quorum.No}[blob])
		}
	}
	if more := round.Next(); len(more) > 0 || !round.Decided() || answers != 2 || !round.Held(0) || round.Held(1) {
		t.Fatalf("after %d answers it asks %v, and the blobs are held: %v, %v", answers, more, round.Held(0), round.Held(1))
	}
}

// One node is wiped, silent or failing, and the others are late in any order.
// Writes still reach a quorum, and a blob with two copies is never called missing.
func TestOneBadNodeDecidesNothing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes := rapid.IntRange(3, 7).Draw(t, "nodes")
		goal := rapid.SampledFrom([]quorum.Goal{quorum.Write, quorum.Check, quorum.Find}).Draw(t, "goal")
		bad, fault := rapid.IntRange(0, nodes-1).Draw(t, "bad"), rapid.SampledFrom([]string{"wiped", "silent", "failing"}).Draw(t, "fault")
		refs := []content.Ref{content.RefOf([]byte{1}), content.RefOf([]byte{2}), content.RefOf([]byte{3})}
		var holders [3][]int
		for blob := range holders {
			holders[blob] = rapid.SliceOfNDistinct(rapid.IntRange(0, nodes-1), 2, 2, rapid.ID).Draw(t, "holders")
		}
		round := quorum.NewRound(goal, table(nodes), refs, rapid.IntRange(0, 2).Draw(t, "spread"))
		if goal == quorum.Find && rapid.Bool().Draw(t, "all at once") {
			round.AskAllOwners()
		}
		var yeses [3][]int
		flights := round.Next()
		for ; !round.Decided(); flights = append(flights, round.Next()...) {
			if len(flights) == 0 {
				t.Fatal("the round is stuck")
			}
			i := rapid.IntRange(0, len(flights)-1).Draw(t, "flight")
			request := flights[i]
			flights = slices.Delete(flights, i, i+1)
			switch {
			case request.Node == bad && fault == "silent":
				round.Slow(bad)
				continue
			case request.Node == bad && fault == "failing":
				round.Fail(request)
				continue
			case rapid.Bool().Draw(t, "late"):
				round.Slow(request.Node)
				if flights = append(flights, round.Next()...); round.Decided() {
					continue
				}
			}
			for _, blob := range request.Blobs {
				reply := quorum.No
				if goal == quorum.Write || request.Node != bad && slices.Contains(holders[blob], request.Node) {
					reply = quorum.Yes
				} else if request.Node == bad {
					reply = quorum.Unsure
				}
				if round.Answer(request.Node, blob, reply) {
					yeses[blob] = append(yeses[blob], request.Node)
				}
			}
		}
		for blob, relied := range yeses {
			if goal != quorum.Check && !round.Held(blob) {
				t.Fatalf("blob %d is not held", blob)
			}
			if goal != quorum.Find && round.Held(blob) && (len(relied) != 2 || relied[0] == relied[1]) {
				t.Fatalf("blob %d rests on the nodes %v", blob, relied)
			}
		}
	})
}

// answerAll gives one reply from every node but the silent one, until nobody is left to ask. It returns how many there were.
func answerAll(round *quorum.Round, silent int, reply quorum.Reply) (answers int) {
	round.Slow(silent)
	for requests := round.Next(); len(requests) > 0; requests = round.Next() {
		for _, request := range requests {
			if request.Node != silent {
				round.Answer(request.Node, 0, reply)
				answers++
			}
		}
	}
	return answers
}

func TestASilentNodeIsAwaitedUntilAllOthersAreIntact(t *testing.T) {
	for silent := range 4 {
		round := quorum.NewRound(quorum.Find, table(4), []content.Ref{content.Empty}, 0)
		for range 100 {
			if answers := answerAll(round, silent, quorum.Unsure); answers != 3 || round.Decided() {
				t.Fatalf("after %d answers, decided is %v", answers, round.Decided())
			}
			round.Retry()
			round.Widen()
		}
		if answers := answerAll(round, silent, quorum.No); answers != 6 || !round.Decided() || round.Held(0) {
			t.Fatalf("after %d noes of intact nodes, decided is %v; want it after two passes of 3", answers, round.Decided())
		}
	}
}

func TestABlobThatRepairBringsIsFoundWithoutItsSilentHolder(t *testing.T) {
	round := quorum.NewRound(quorum.Find, table(3), []content.Ref{content.Empty}, 0)
	answerAll(round, 0, quorum.Unsure)
	round.Widen()
	if answerAll(round, 0, quorum.Yes); !round.Decided() || !round.Held(0) {
		t.Fatal("the others were not asked again")
	}
}

func TestBusyClusterGetsTwoSpareCopies(t *testing.T) {
	const nodes = 12
	round := quorum.NewRound(quorum.Write, table(nodes), []content.Ref{content.RefOf([]byte{1})}, 0)
	for node := range nodes {
		round.Slow(node)
	}
	if asked := len(round.Next()) + len(round.Next()); asked != placement.Quorum+2 {
		t.Errorf("%d nodes were asked, want a quorum and two more", asked)
	}
	round.Widen()
	if asked := len(round.Next()); asked != 1 {
		t.Errorf("%d more nodes were asked after Widen, want 1", asked)
	}
}

func TestWriteOnceGoesToTheSameNodeForAllUntilItFails(t *testing.T) {
	refs := []content.Ref{content.RefOf([]byte{1})}
	line := table(3).AppendOrder(nil, refs[0].Digest)
	for spread := range 3 {
		round := quorum.NewRound(quorum.WriteOnce, table(3), refs, spread)
		first := round.Next()
		round.Fail(first[0])
		second := round.Next()
		round.Answer(second[0].Node, 0, quorum.Yes)
		if len(first) != 1 || len(second) != 1 || first[0].Node != line[0] || second[0].Node != line[1] || !round.Decided() {
			t.Errorf("spread %d: asked %v and then %v, with the line %v", spread, first, second, line)
		}
	}
}

func TestAStandInIsRecalledOnlyForANodeThatHasRecovered(t *testing.T) {
	round := quorum.NewRound(quorum.Find, table(3), []content.Ref{content.RefOf([]byte{1})}, 0)
	first := round.Next()[0]
	round.Slow(first.Node)
	standIn := round.Next()[0]
	if round.Recall(standIn) || round.Recall(first) {
		t.Fatal("a request that is needed was recalled")
	}
	if !round.Recover(first.Node) || round.Recall(first) || !round.Recall(standIn) || len(round.Next()) > 0 {
		t.Fatal("the first node was not left to itself")
	}
	round.Fail(first)
	if again := round.Next(); round.Recover(first.Node) || round.Decided() || len(again) != 1 || again[0].Node != standIn.Node {
		t.Errorf("after a failure, the requests are %v", again)
	}
}

func TestAWritesStandInIsRecalledOnlyOnceBothOwnersHaveRecovered(t *testing.T) {
	round := quorum.NewRound(quorum.Write, table(3), []content.Ref{content.RefOf([]byte{1})}, 0)
	owners := round.Next()
	round.Slow(owners[0].Node)
	round.Slow(owners[1].Node)
	standIn := round.Next()[0]
	if round.Recover(owners[0].Node); round.Recall(standIn) {
		t.Fatal("it was recalled for one prompt node")
	}
	round.Recover(owners[1].Node)
	if round.Recall(owners[0]) || round.Recall(owners[1]) || !round.Recall(standIn) || len(round.Next()) > 0 {
		t.Fatal("the owners were not left to themselves")
	}
	if round.Answer(owners[0].Node, 0, quorum.Yes); round.Decided() {
		t.Error("one copy is enough")
	}
}

// The last node in line sheds its copy just before it is asked, once the owners, who have said no, have it.
func TestABlobThatIsShedBetweenTwoNoesIsFound(t *testing.T) {
	const nodes = 5
	round := quorum.NewRound(quorum.Find, table(nodes), []content.Ref{content.RefOf([]byte{1})}, 0)
	for answers, requests := 0, round.Next(); !round.Decided(); answers, requests = answers+1, round.Next() {
		reply := quorum.No
		if answers >= nodes-1 && slices.Contains(round.Owners(0), requests[0].Node) {
			reply = quorum.Yes
		}
		round.Answer(requests[0].Node, 0, reply)
	}
	if !round.Held(0) {
		t.Error("it is called missing")
	}
}
