package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/test/model"
)

// A rush offers builds to schedulers that have a capacity. A refused one gives up.
type rush struct {
	*cluster
	orders  []*order
	longest int // the most builds that were unfinished at once
}

func (r *rush) count() (accepted, ended int) {
	for _, o := range r.orders {
		if o.accepted {
			accepted++
		}
		if o.result != nil {
			ended++
		}
	}
	return accepted, ended
}

func (r *rush) submit() {
	name := fmt.Sprint(len(r.orders))
	recipe := r.workload.around(r.workload.steady, model.Reference{Local: model.File(name)})
	r.orders = append(r.orders, r.users.build(&order{user: "user-" + name, key: name, recipe: recipe, givesUp: true}))
}

// offer submits so many builds a second. It returns how many ended and were refused meanwhile.
func (r *rush) offer(rate, seconds float64) (ended, refused int) {
	_, before := r.count()
	refusals := r.checker.tally["refusals"]
	r.longest = 0
	for range int(rate * seconds) {
		r.submit()
		r.wait(time.Duration(float64(time.Second) / rate))
		accepted, ended := r.count()
		r.longest = max(r.longest, accepted-ended)
	}
	_, ended = r.count()
	return ended - before, r.checker.tally["refusals"] - refusals
}

// All seconds are simulated ones.
func TestAnOverloadIsRefusedAndCostsNoSpeed(t *testing.T) {
	slow := roomy
	slow.turn = 100 * time.Millisecond
	play(t, *firstSeed, slow, func(c *cluster) {
		const storm = 48
		r, began := &rush{cluster: c}, c.Now()
		for range storm {
			r.submit()
		}
		c.awaitBuilds(time.Minute)
		capacity := storm / (c.Now() - began).Seconds()
		r.offer(capacity*3/4, 8)
		c.demand(c.checker.tally["refusals"] == 0, "builds were refused in a storm, or below the capacity")

		r.offer(2*capacity, 10)
		ended, refused := r.offer(4*capacity, 20)
		t.Logf("at four times %.1f builds a second, %d ended in 20 s, %d were refused, and up to %d unfinished",
			capacity, ended, refused, r.longest)
		c.demand(float64(ended) >= 0.9*capacity*20, "less was carried than the capacity")
		c.demand(float64(r.longest) <= 5*capacity, "the unfinished builds were over 5 s of work")

		r.offer(capacity/2, 10)
		_, refused = r.offer(capacity/2, 4)
		c.demand(refused == 0 && float64(r.longest) <= capacity, "it had not recovered 10 s after the end")
		c.awaitBuilds(time.Minute)
		accepted, _ := r.count()
		evaluations := c.checker.tally[tallyEvaluations]
		c.demand(evaluations == accepted, "%d builds had %d evaluations", accepted, evaluations)
	})
}
