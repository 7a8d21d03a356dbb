package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/test/model"
)

// storedOutputs counts the outputs of the only run so far that some cache node has.
func (c *cluster) storedOutputs() (stored int) {
	for _, attempts := range c.checker.attempts {
		for _, output := range attempts[0] {
			if slices.ContainsFunc(c.caches, func(n *cacheNode) bool { return n.store.Has(output.Ref) }) {
				stored++
			}
		}
	}
	return stored
}

// rollDice returns once a builder has started a step with five random outputs.
func (c *cluster) rollDice() (*order, *builder) {
	o := c.order(c.workload.around(c.workload.dice, source), false)
	c.await("the dice", time.Minute, func() bool { return len(c.checker.starts) > 0 })
	return o, c.busyBuilder()
}

// The checker demands that an entry's outputs are durable and of one attempt, and that any other result is flagged.
func TestBuilderIsLostAtEachPointOfStoringFiveOutputs(t *testing.T) {
	oneByOne := usual
	oneByOne.batchBlobs = 1
	for name, strike := range map[string]func(*builder){"dies": (*builder).losePower, "is cut off": (*builder).Isolate} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stored, rejected := map[int]bool{}, 0
			atEachPoint(t, oneByOne, 1, func(c *cluster, messages int) (blown bool) {
				o, b := c.rollDice()
				b.Fuse(messages, func() {
					blown, stored[c.storedOutputs()] = len(c.checker.trace) == 0, true
					strike(b)
				})
				c.expect(o, succeeded)
				c.restore()
				c.wait(4 * time.Second)
				rejected += c.checker.tally["results differs"]
				return blown
			})
			if len(stored) != len(fiveOutputs)+1 || (rejected > 0) != (name == "is cut off") {
				t.Errorf("the builder was lost with %v outputs stored, and %d results were rejected", stored, rejected)
			}
		})
	}
}

func TestEachGeneratorsMachineIsDestroyedOnceItsEntryCommits(t *testing.T) {
	t.Parallel()
	many := usual
	many.builders, many.slots = 9, 1
	play(t, 1, many, func(c *cluster) {
		o := c.order(c.workload.generators("first")[0], false)
		for recorded := range 8 {
			c.await("an entry", time.Minute, func() bool { return len(c.checker.entries) > recorded })
			c.builders[slices.IndexFunc(c.builders, func(b *builder) bool { return b.Name == c.checker.entries[recorded].Builder })].loseDisk(true)
		}
		c.expect(o, succeeded)
		c.expectNoStepRanTwice()
	})
}

func TestStepThatKillsBuildersFailsOnlyItsOwnBuild(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		play(t, seed, usual, func(c *cluster) {
			killer := c.order(c.workload.around(c.workload.poison, source), false)
			neighbour := c.order(c.workload.generators("first")[0], false)
			c.expect(killer, step.BuilderLost)
			c.expect(neighbour, succeeded)
		})
	}
}

func TestBuilderThatFailsEverythingFastFailsNoBuild(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		play(t, seed, usual, func(c *cluster) {
			c.builders[0].setDisk(full)
			c.workload.shortest = time.Second / 2
			c.order(c.workload.around(c.workload.dice, source), false)
			c.expect(c.order(c.workload.generators("first")[0], false), succeeded)
			c.demand(c.checker.tally["builds succeeded"] == 2, "a build failed")
		})
	}
}

// Each generator's recipe needs two more. Without sharing, that would be four billion steps.
func TestGeneratorsThatBranchInTwoAndMeetAgain(t *testing.T) {
	t.Parallel()
	const depth = 32
	play(t, 1, usual, func(c *cluster) {
		recipe := (&model.Recipe{Outputs: map[string]model.Reference{"out": {Local: model.Directory(nil)}}}).Seal(1)
		for range depth {
			inner, steps := recipe, map[string]*model.Step{"join": {}}
			for _, side := range []string{"left", "right"} {
				steps[side] = &model.Step{Program: c.workload.define(func(content.Digest) map[string]*model.Value {
					return map[string]*model.Value{"out": inner}
				})}
				steps["join"].Inputs = append(steps["join"].Inputs, model.Input{Path: ".", Reference: model.Reference{Step: side, Output: "out", Selections: []string{"^out"}}})
			}
			recipe = (&model.Recipe{Steps: steps, Outputs: map[string]model.Reference{"out": {Step: "join", Output: "out"}}}).Seal(4)
		}
		o := c.order(recipe, false)
		c.await("half of the generators", time.Minute, func() bool { return len(c.checker.trace) >= depth })
		c.leader().losePower()
		c.expect(o, succeeded)
		c.expectNoStepRanTwice()
		c.demand(len(c.checker.trace) == 2*depth, "the trace has %d entries", len(c.checker.trace))
	})
}
