package main

import (
	"slices"
	"testing"
	"time"
)

// holdSlots has a user run compiles of a second in so many slots, from one second to another.
func holdSlots(slots, from, to int) (holdings []holding) {
	for range slots {
		for at := from; at < to; at++ {
			start := time.Duration(at) * time.Second
			holdings = append(holdings, holding{start, start + time.Second, true})
		}
	}
	return holdings
}

func TestSharesAreJudgedInEachWindowWhileAllUsersWait(t *testing.T) {
	// The first user has all 20 slots until the second comes, and again once that one is done.
	first := slices.Concat(holdSlots(10, 0, 50), holdSlots(10, 0, 5), holdSlots(10, 40, 50))
	users := [][]holding{first, holdSlots(10, 5, 40)}
	from, to := contested(users, 20)
	if least, most := shareRange(users, from, to, 10*time.Second); from != 6*time.Second || to != 39*time.Second ||
		least != 1 || most != 1 {
		t.Errorf("equal shares came to %g and %g, from %v to %v", least, most, from, to)
	}
	// Two slots change hands for ten seconds, which the mean of the whole run would hide.
	users[0] = slices.Concat(first, holdSlots(2, 20, 30))
	users[1] = slices.Concat(holdSlots(8, 5, 40), holdSlots(2, 5, 20), holdSlots(2, 30, 40))
	if least, most := shareRange(users, from, to, 10*time.Second); least != 0.8 || most != 1.2 {
		t.Errorf("shares of 8 and 12 slots came to %g and %g", least, most)
	}
}
