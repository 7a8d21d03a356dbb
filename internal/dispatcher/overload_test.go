package dispatcher_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/wire"
)

// A crowd is a farm on full processors, which add to each run by chance, and now and then stall a whole builder.
type crowd struct {
	*farm
	random  *rand.Rand
	delay   time.Duration // the mean of both
	slow    *builder
	lengths map[string]time.Duration
	runs    map[*wire.Lease][2]time.Duration // from, to
	stalled map[*builder]time.Duration
	now     time.Duration
	rested  map[string]bool
}

func newCrowd(t *testing.T, seed uint64, builders int) *crowd {
	c := &crowd{
		farm: newFarm(t), random: rand.New(rand.NewPCG(seed, 1)), lengths: map[string]time.Duration{},
		runs: map[*wire.Lease][2]time.Duration{}, stalled: map[*builder]time.Duration{}, rested: map[string]bool{},
	}
	for i := range builders {
		c.addBuilder(fmt.Sprint(i), 32).state.Busy = 1
	}
	return c
}

// work rebuilds one of eight modules each second.
func (c *crowd) work(duration time.Duration) {
	for end := c.now + duration; c.now < end; c.now += tick {
		if id := c.now.String(); c.now%time.Second == 0 {
			c.submit(id, "u", edited(id, series(fmt.Sprint(c.now/time.Second%8, "/"), 5*len(c.builders)))...)
		}
		for _, b := range c.builders {
			c.advance(b)
		}
		c.commit()
		c.pass(tick)
		for _, b := range c.Fleet.Roster() {
			if b.Straggling() {
				c.rested[b.Name] = true
			}
		}
	}
}

func (c *crowd) advance(b *builder) {
	delay := func() time.Duration { return time.Duration(min(c.random.ExpFloat64(), 4) * float64(c.delay)) }
	if c.obey(b); c.random.IntN(100) == 0 {
		c.stalled[b] = c.now + delay()
	}
	message := &wire.BuilderMessage{State: b.state}
	b.running = slices.DeleteFunc(b.running, func(lease *wire.Lease) bool {
		run, begun := c.runs[lease]
		if name := string(lease.GetStepName()); !begun {
			if c.lengths[name] == 0 {
				c.lengths[name] = time.Duration(math.Exp(c.random.NormFloat64()) * float64(340*time.Millisecond))
			}
			length := c.lengths[name]
			if b == c.slow {
				length *= 10
			}
			c.runs[lease] = [2]time.Duration{c.now, c.now + length + delay()}
			message.Begun = append(message.Begun, lease.GetName())
		}
		if !begun || c.now < max(run[1], c.stalled[b]) {
			return false
		}
		report := success(lease, "x")
		report.GetSuccess().Timing = &wire.Timing{Run: (c.now - run[0]).Microseconds()}
		message.Reports = append(message.Reports, report)
		return true
	})
	c.Receive(b.connection, message)
}

func TestOverloadHidesNoStraggler(t *testing.T) {
	for seed, builders := range []int{4, 8, 8, 30} {
		c := newCrowd(t, uint64(seed), builders)
		c.delay = 700 * time.Millisecond
		c.work(20 * time.Second)
		c.slow = c.builders[1]
		if c.work(15 * time.Second); !maps.Equal(c.rested, map[string]bool{c.slow.name: true}) {
			t.Errorf("of %d builders, these rested: %v", builders, c.rested)
		}
	}
}

func TestOverloadAloneRunsNoStepTwice(t *testing.T) {
	for seed, builders := range []int{4, 4, 8, 30} {
		c := newCrowd(t, uint64(seed), builders)
		for _, c.delay = range []time.Duration{0, time.Second, 0} {
			c.work(30 * time.Second)
		}
		c.wantCount("backups", int(c.Queues().GetBackups()), 0)
	}
}

// One heavy step can take all of a small builder's processor from the others there.
func TestNoBackupForAStallOfOneBuildersFullProcessors(t *testing.T) {
	f := practised(t)
	f.builders[0].state.Busy = 1
	f.finish(time.Second, f.builders[1:]...)
	f.pass(9 * time.Second)
	f.wantCount("backups", int(f.Queues().GetBackups()), 0)
	f.pass(9 * time.Second)
	f.wantCount("backups, once it is no mere stall", int(f.Queues().GetBackups()), 3)
}
