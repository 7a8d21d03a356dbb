package sim

import (
	"fmt"
	"time"

	"github.com/quarrylabs/quarry/internal/ledger/state"
	"github.com/quarrylabs/quarry/internal/wire"
	"github.com/quarrylabs/quarry/test/model"
	"github.com/quarrylabs/quarry/test/sim/kernel"
)

const tallyReplacements = "builds that replaced a failed one"

// retryStorm has a few keys submitted over and over, mostly with --again, while their builds fail and are cancelled.
func retryStorm(c *cluster) {
	c.found(randomShape(c))
	c.workload.spread = 10 * time.Millisecond << c.Random.IntN(5)
	length := 2*time.Second + c.Within(5*time.Second)
	n := &nemesis{cluster: c}
	var jobs []order
	failing := c.workload.around(c.workload.failing, model.Reference{Local: model.File("source")})
	for i := range 1 + c.Random.IntN(3) {
		job := order{user: "user", key: fmt.Sprint(i), recipe: failing}
		if c.Chance(3) {
			job.recipe = c.workload.randomRecipe()
		}
		jobs = append(jobs, job)
	}
	for i := range uint64(6 + c.Random.IntN(10)) {
		o, at := new(kernel.Pick(c.Kernel, jobs)), c.Within(length)
		if !c.Chance(4) {
			o.again = i + 1
		}
		c.Schedule(at, func() { c.users.build(o) })
		if c.Chance(4) {
			n.later(at+c.Within(time.Second/2), func() {
				if o.accepted {
					c.users.cancel(o)
				}
			})
		}
	}
	n.planFaults(length, nil)
	c.wait(length)
	n.over = true
	n.connectMajority()
	c.awaitBuilds(2 * time.Minute)
	c.conclude()
}

// findReplacements learns the ids of those that no leader has applied.
func (k *checker) findReplacements(ledger *state.State) {
	for _, o := range k.retries {
		id, record, err := ledger.BuildFor(&wire.BuildAccepted{Id: o.keyID(), Again: o.again})
		if k.cluster.must(err); record != nil {
			k.noteID(id)
		}
	}
}

// buildsOf returns those that a key has named.
func (k *checker) buildsOf(key string) (records []*wire.Build) {
	for _, id := range k.buildIDs {
		if record := k.builds[id]; record != nil && (id == key || record.GetKey() == key) {
			records = append(records, record)
		}
	}
	return records
}

// noteReplacement demands that a key moves on only from failed builds, and once at most for each command.
func (k *checker) noteReplacement(record *wire.Build) {
	if record.GetKey() == "" {
		return
	}
	k.tally[tallyReplacements]++
	for _, earlier := range k.buildsOf(record.GetKey()) {
		switch {
		case earlier == record:
		case earlier.State() != wire.StateFailed:
			k.failf(ruleKept, "%s replaced %s, which has not failed", record.GetId(), earlier.GetId())
		case record.GetAgain() == 0 || earlier.GetAgain() == record.GetAgain():
			k.failf(ruleKept, "%s replaced %s, and no new command asked for that", record.GetId(), earlier.GetId())
		}
	}
	k.noteID(record.GetId())
}

// checkNaming demands that an order got no build which had been replaced before it began, nor with --again one which
// had failed by then. It goes by the facts up to safe, which no leader may forget.
func (k *checker) checkNaming(o *order, safe uint64) {
	given := k.builds[o.id()]
	if o.again != 0 && given.State() == wire.StateFailed && given.GetFinishedIndex() <= safe {
		k.failf(ruleKept, "a retry was given %s, which had failed", o.id())
	}
	for _, other := range k.buildsOf(o.keyID()) {
		if index := other.GetAcceptedIndex(); given.GetAcceptedIndex() < index && index <= safe && !k.lapsed(o.id()) {
			k.failf(ruleKept, "a user was given %s, which %s had replaced", o.id(), other.GetId())
		}
	}
}
