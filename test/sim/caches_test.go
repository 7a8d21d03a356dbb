package sim

import (
	"context"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/test/model"
)

// The checker demands two copies of each output from the moment that the wiped node is synced.
func TestNodeConfirmsIsWipedAndRepairsBeforeItsTwinHasTheBlob(t *testing.T) {
	t.Parallel()
	play(t, 1, usual, func(c *cluster) {
		first, twin := c.caches[0], c.caches[1]
		o, b := c.rollDice()
		for _, other := range c.caches[1:] {
			other.setDisk(full)
		}
		c.await("one copy", time.Minute, func() bool { return c.storedOutputs() == len(fiveOutputs) })
		c.wait(10 * time.Millisecond)
		b.Cut(first.Machine)
		first.loseDisk(true)
		first.start()
		c.await("the repair", time.Minute, func() bool { return !first.lost })
		first.setDisk(full)
		twin.setDisk(healthy)
		c.Heal()
		c.await("the result", time.Minute, func() bool { return c.checker.tally["results stale"]+len(c.checker.trace) > 0 })
		c.demand(len(c.checker.trace) == 0, "the old receipt was accepted")
		c.calm()
		c.expect(o, succeeded)
		twin.loseDisk(true)
	})
}

// A round goes past two silent nodes at once, and past a third only by widening.
func TestWriteGetsPastThreeSilentNodes(t *testing.T) {
	t.Parallel()
	five := usual
	five.caches = 5
	play(t, 1, five, func(c *cluster) {
		for _, n := range c.caches[:3] {
			n.Process.Pause()
		}
		blobs := make([]*model.Value, five.batchBlobs)
		for i := range blobs {
			blobs[i] = model.File(strconv.Itoa(i))
		}
		c.users.start(func(s *store) {
			bundle, refs := bundleOf(blobs...)
			c.must(s.write(bundle, refs))
		})
		c.await("the write, before any call times out", callTimeout/2, func() bool { return c.users.waiting == 0 })
	})
}

func TestBytesLostBeyondThePromise(t *testing.T) {
	five := usual
	five.caches, five.trustMarks = 5, true
	for name, want := range map[string]step.FailureName{
		"are rebuilt": succeeded, "cannot be rolled again": step.Nondeterministic, "were sources": step.CacheUnavailable,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(12) {
				play(t, seed, five, func(c *cluster) { loseBytesAndBuildAgain(c, want) })
			}
		})
	}
}

func loseBytesAndBuildAgain(c *cluster, want step.FailureName) {
	recipe, wiped := c.workload.around(c.workload.steady, source), c.Random.Perm(len(c.caches))
	switch want {
	case succeeded:
		wiped = wiped[:3+c.Random.IntN(3)] // so that some trees outlive what is below them
	case step.Nondeterministic:
		recipe = c.workload.around(c.workload.dice, source)
	default:
	}
	c.expect(c.order(recipe, false), succeeded)
	c.wait(time.Second)
	c.checker.bytesLost = true
	for _, b := range c.builders {
		b.kill()
	}
	wipe := func() {
		for _, i := range wiped {
			c.caches[i].loseDisk(true)
		}
	}
	o := &order{}
	if want == step.CacheUnavailable {
		o = c.order(c.workload.around(c.workload.dice, source), false)
		c.await("the acceptance", time.Minute, func() bool { return o.accepted })
	}
	wipe()
	c.restore()
	if want != step.CacheUnavailable {
		o = c.order(recipe, false)
		c.users.restore(o)
	}
	c.expect(o, want)
}

// A node that began its repair on the word of a fact that is then lost would be synced
// while a receipt of its old disk still counts.
func TestLedgerForgetsThatAWipedNodeHasStarted(t *testing.T) {
	t.Parallel()
	// An empty node also waits for its witness to be refilled, so only an old one rests on the barrier alone.
	for _, how := range []loss{emptied, rolledBackUnseen} {
		play(t, 1, usual, forgetAStart(how))
	}
}

func forgetAStart(how loss) func(*cluster) {
	return func(c *cluster) {
		first, twin := c.caches[0], c.caches[1]
		first.backUp()
		o, b := c.rollDice()
		for _, other := range c.caches[1:] {
			other.setDisk(full)
		}
		c.await("one copy", time.Minute, func() bool { return c.storedOutputs() == len(fiveOutputs) })
		c.wait(10 * time.Millisecond)
		b.Cut(first.Machine)

		// A bare majority records the new incarnation, and no witness hears of it.
		leader := c.leader()
		followers := slices.DeleteFunc(slices.Clone(c.schedulers), func(s *scheduler) bool { return s == leader })
		forgetful, absent := followers[0], followers[1]
		forgetful.backUp()
		forgetful.Cut(absent.Machine)
		absent.Cut(first.Machine)
		leader.Cut(absent.Machine)
		for _, other := range c.caches[1:] {
			leader.Cut(other.Machine)
		}
		first.lose(how)
		first.start()
		c.await("the fact", time.Minute, func() bool {
			return leader.life.replica.State().Incarnation(first.Name) == first.life.incarnation
		})
		c.wait(40 * time.Millisecond) // two eager probes, in which the leader could pass it on
		leader.Cut(first.Machine)
		c.wait(2 * time.Second)

		leader.kill()
		forgetful.loseDisk(false)
		forgetful.Rejoin()
		forgetful.Cut(first.Machine)
		forgetful.start()
		first.setDisk(full)
		twin.setDisk(healthy)
		c.await("the result", time.Minute, func() bool { return len(c.checker.trace) > 0 })
		c.demand(c.checker.tally["results stale"] == 0, "the new leader knew of the incarnation")
		c.restore()
		c.expect(o, succeeded)
		twin.loseDisk(true)
	}
}

// The outputs are random, so a build that took them for lost would fail as nondeterministic.
func TestSilentHolderIsWaitedFor(t *testing.T) {
	for silence, want := range map[time.Duration]step.FailureName{45 * time.Second: succeeded, 5 * time.Minute: step.CacheUnavailable} {
		t.Run(silence.String(), func(t *testing.T) {
			t.Parallel()
			play(t, 1, usual, func(c *cluster) {
				holder, wiped, third := c.caches[0], c.caches[1], c.caches[2]
				recipe := c.workload.around(c.workload.dice, source)
				third.setDisk(full)
				c.expect(c.order(recipe, false), succeeded)
				holder.Process.Pause()
				wiped.loseDisk(true)
				wiped.start()
				third.setDisk(healthy)
				c.checker.outage = want == step.CacheUnavailable
				o := c.order(recipe, false)
				c.run(silence, func() bool { return o.result != nil })
				c.demand(!third.synced() && !wiped.synced(), "a node that lacks the outputs is synced")
				holder.Process.Resume()
				c.expect(o, want)
			})
		})
	}
}

func TestFalseClaimThatTreesAreWholeFailsNoBuild(t *testing.T) {
	t.Parallel()
	trusting := usual
	trusting.trustMarks = true
	play(t, 1, trusting, func(c *cluster) {
		recipe := c.workload.around(c.workload.steady, source)
		c.users.start(func(s *store) {
			bundle, _ := bundleOf(recipe)
			c.must(s.write(bundle, []content.Ref{recipe.Ref}))
			s.Suggest(context.Background(), &content.Upload{Trees: []content.Digest{recipe.Digest}})
		})
		c.wait(3 * time.Second)
		c.expect(c.order(recipe, false), succeeded)
		c.await("the marks of the true claim", time.Minute, func() bool { return c.checker.tally["trees marked"] > 0 })
	})
}
