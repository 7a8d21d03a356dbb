package shares_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/internal/cache/shares"
	"github.com/quarrylabs/quarry/internal/testkit"
)

const size, kept = 12_000, 400

// A node has size bytes, and takes them one at a time.
type node struct {
	shares.Usage
	used int64
}

func (n *node) room() shares.Room { return shares.Room{Free: size - n.used, Kept: kept} }

// fill adds at most so many bytes, and returns how many it was let.
func (n *node) fill(user string, most int64, judge func(string, int64, shares.Room) shares.Verdict) (added int64) {
	for ; added < most && judge(user, 1, n.room()) == shares.Taken; added++ {
		n.Add(user, 1)
		n.used++
	}
	return added
}

func TestOneUserLeavesAnyOtherAnEqualShare(t *testing.T) {
	for _, users := range []int64{2, 3, 4, 10, 100} {
		var n node
		for i := range users - 1 {
			n.fill(fmt.Sprint(i), 1, n.ForNewBuild)
		}
		flood := n.fill("hog", size, n.ForNewBuild)
		if refused, others := n.Refused(shares.Room{Free: size - n.used - 1, Kept: kept}); !slices.Equal(refused,
			[]string{"hog"}) || !others {
			t.Errorf("of %d users, it refuses %q, and takes the others: %t", users, refused, others)
		}
		more := n.fill("hog", size, n.ForAcceptedBuild)
		if flood < (size-kept)/2-users || more < kept/2 || n.ForAcceptedBuild("hog", 1, n.room()) != shares.OverShare {
			t.Errorf("one of %d users added %d bytes, and then %d for accepted builds", users, flood, more)
		}
		if share := (size-kept)/users - 1; n.fill("0", share, n.ForNewBuild) < share {
			t.Errorf("one of %d users did not get a share of %d beside a flood of %d", users, share, flood+more)
		}
	}
}

func TestTheLargestIsRefusedFirst(t *testing.T) {
	var n node
	for i := range 20 {
		n.fill(fmt.Sprint(i), 1, n.ForNewBuild)
	}
	n.fill("large", 4000, n.ForNewBuild)
	n.fill("middle", 2000, n.ForNewBuild)
	var order []string
	for ; n.used < size; n.used++ {
		refused, others := n.Refused(n.room())
		if !others {
			refused = []string{"all"}
		}
		for _, user := range refused {
			if !slices.Contains(order, user) {
				order = append(order, user)
			}
		}
	}
	if !slices.Equal(order, []string{"large", "middle", "all"}) {
		t.Errorf("it refused %q in turn", order)
	}
}

func TestALoneUserMayFillANodeButLeavesANewcomerSomeRoom(t *testing.T) {
	var n node
	if added := n.fill("ci", size, n.ForNewBuild); added != size-kept {
		t.Errorf("new builds added %d", added)
	}
	if added := n.fill("ci", size, n.ForAcceptedBuild); added != kept/2 ||
		n.ForAcceptedBuild("ci", 1, n.room()) != shares.NoRoom {
		t.Errorf("accepted builds added %d", added)
	}
	if added := n.fill("ada", size, n.ForNewBuild); added != kept/4 {
		t.Errorf("a newcomer added %d", added)
	}
}

// Whatever the others have, a write beyond an equal share leaves each of them, and a newcomer, room for a whole share.
func TestAFloodLeavesTheRestOfAnyOthersShare(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		users, victim := 2+random.Int64N(6), []string{"0", "newcomer"}[random.IntN(2)]
		var n node
		for i := range users - 1 {
			n.Add(fmt.Sprint(i), 1+random.Int64N((size-kept)/users))
			n.used += n.Of(fmt.Sprint(i))
		}
		flood := n.fill("hog", size, n.ForNewBuild) + n.fill("hog", size, n.ForAcceptedBuild)
		if flood <= size/users {
			continue
		} else if victim == "newcomer" {
			users++
		}
		if rest := (size-kept)/users - n.Of(victim); n.fill(victim, rest, n.ForNewBuild) < rest {
			t.Fatalf("of %d users, %s got only %d beside a flood of %d", users, victim, n.Of(victim), flood)
		}
	}
}

func TestEveryUserCanFillAnEqualShareInAnyOrder(t *testing.T) {
	testkit.KnownLimit(t, "shares-already-taken", "less than an equal share")
	for name, known := range map[string][]string{"after a lone user": {"ada"}, "all at once": {"ada", "bob", "eve"}} {
		var n node
		for _, user := range known[1:] {
			n.fill(user, 1, n.ForNewBuild)
		}
		n.fill("hog", size, n.ForNewBuild)
		for _, user := range known {
			if share := (size - kept) / int64(len(known)+1); n.fill(user, share, n.ForNewBuild) < share-1 {
				t.Errorf("%s, %s got %d, which is less than an equal share", name, user, n.Of(user))
			}
		}
	}
}
