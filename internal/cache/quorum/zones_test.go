package quorum_test

import (
	"fmt"
	"testing"

	"pgregory.net/rapid"

	"github.com/quarrylabs/quarry/internal/cache/quorum"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/placement"
)

// Node n is in zone n%3.
func zoned(byZone bool) placement.Table {
	members := make([]cluster.Member, 12)
	for i := range members {
		members[i].Name = fmt.Sprint("cache-", i)
	}
	cluster.DealZones(members, cluster.NumberedZones(3))
	return placement.New(members, byZone)
}

// play answers for the nodes until the round is decided or stuck, and returns those that it asked.
// A node whose reply is 0 is slow.
func play(round *quorum.Round, reply func(node int) quorum.Reply) (asked []int, decided bool) {
	for {
		requests := round.Next()
		if decided = round.Decided(); decided || len(requests) == 0 {
			return asked, decided
		}
		for _, request := range requests {
			if asked = append(asked, request.Node); reply(request.Node) == 0 {
				round.Slow(request.Node)
			} else {
				round.Answer(request.Node, 0, reply(request.Node))
			}
		}
	}
}

func someBlob(t *rapid.T) []content.Ref {
	return []content.Ref{content.RefOf(rapid.SliceOf(rapid.Byte()).Draw(t, "blob"))}
}

func TestAQuorumIsInTwoZones(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		goal := rapid.SampledFrom([]quorum.Goal{quorum.Write, quorum.Check}).Draw(t, "goal")
		up := rapid.SliceOfN(rapid.Bool(), 12, 12).Draw(t, "up")
		round, zones := quorum.NewRound(goal, zoned(true), someBlob(t), 0), map[int]bool{}
		for range up {
			play(round, func(node int) quorum.Reply {
				if !up[node] {
					return 0
				}
				zones[node%3] = true
				return quorum.Yes
			})
			round.Widen()
		}
		possible := map[int]bool{}
		for node := range up {
			if up[node] {
				possible[node%3] = true
			}
		}
		if round.Held(0) != (len(zones) > 1) || round.Held(0) != (len(possible) > 1) {
			t.Fatalf("held: %t, with yeses from %v of %v", round.Held(0), zones, possible)
		}
	})
}

func TestAMissNeedsNoWordFromOneZone(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		for _, c := range []struct {
			spread  bool
			other   quorum.Reply // of node 1
			decided bool
		}{{true, quorum.No, true}, {false, quorum.No, false}, {true, quorum.Unsure, false}, {true, 0, false}} {
			_, decided := play(quorum.NewRound(quorum.Find, zoned(c.spread), someBlob(t), 0), func(node int) quorum.Reply {
				const no = quorum.No
				return []quorum.Reply{0, c.other, no, quorum.Unsure, no, no, 0, no, no, 0, no, no}[node]
			})
			if decided != c.decided {
				t.Fatalf("%+v: decided is %t", c, decided)
			}
		}
	})
}

func TestSeveralSilentNodesArePassedOverOnlyAfterAWait(t *testing.T) {
	round := quorum.NewRound(quorum.Find, zoned(false), []content.Ref{content.Empty}, 0)
	round.Presumption = new(content.Presumption)
	reply := func(node int) quorum.Reply {
		if node < 2 {
			return 0
		}
		return quorum.No
	}
	if _, decided := play(round, reply); decided {
		t.Fatal("it did not wait")
	}
	round.Widen()
	if _, decided := play(round, reply); !decided || !round.Presumption.Made.Load() || !round.Presumption.Wide.Load() {
		t.Fatal("it has not presumed, or does not say so")
	}
}

func TestAReadGoesToTheNearOwner(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		blob := someBlob(t)
		round := quorum.NewRound(quorum.Find, zoned(true), blob, rapid.IntRange(0, 2).Draw(t, "spread"))
		round.Prefer(func(node int) bool { return node%3 == 1 })
		asked, _ := play(round, func(int) quorum.Reply { return quorum.Yes })
		if len(asked) != 1 || asked[0]%3 != 1 || !zoned(true).Owns(asked[0], blob[0].Digest) {
			t.Fatalf("it asked %v", asked)
		}
	})
}
