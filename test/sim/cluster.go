package sim

import (
	"fmt"
	"io"
	"runtime/debug"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	config "github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/test/sim/kernel"
)

// image is the system image of every builder, until an upgrade.
var image = step.StampImage(content.Sum([]byte("image")))

// ampleMemo holds all of any run. A larger one only takes longer to allocate, at each start of a scheduler.
const ampleMemo = 32 << 20

// A shape says how a cluster is made.
type shape struct {
	schedulers, caches, builders, slots int
	logBytes                            uint64  // little makes followers catch up by checkpoint
	memoBytes                           int64   // 0 makes evaluators forget at once
	buildsBytes                         int64   // little makes evaluations evict each other; 0 is plenty
	memory                              int64   // of each builder; 0 is plenty
	bounds                              []bound // of each builder, in place of memory
	stepsBytes                          int64   // the leader's room for wants; 0 is plenty
	upgrading                           bool    // it has the last release's protocol, until that is raised
	auditShare                          float64
	heavy                               bool // builders report that inputs were large, so placement waits for warm ones
	maxBuilds                           int
	batchBlobs                          int           // in one write to the cache
	trustMarks                          bool          // as uploads do that are too large to send blind
	retention                           time.Duration // 0: longer than any run
	zones                               int           // into which the first list deals its members

	turn time.Duration // for which each turn of an evaluation holds its scheduler's one processor
}

type cluster struct {
	*kernel.Kernel
	shape          shape
	hotBytes       int64             // for the entries in each scheduler's memory; 0 is plenty
	cells          int               // as the schedulers' files fix it, or 0
	cellHost       func() *scheduler // for the next epoch; nil for the leader's choice
	lives          map[message.Epoch]*cellLife
	lists          []config.Members // all that have been in force
	permit         config.Permit    // the operator's
	spareCaches    int              // nodes that run from the start, and are not listed
	founded        func()           // if not nil, called once the cluster is ready
	schedulers     []*scheduler
	everyScheduler []*scheduler // removed ones too
	caches         []*cacheNode
	builders       []*builder
	users          *users
	nodes          []*node // all but the users' machine
	workload       *workload
	checker        *checker
}

// simulate runs a script against a cluster that is yet to be founded, and returns the first violation.
func simulate(seed uint64, transcript io.Writer, script func(*cluster)) (err error) {
	c := &cluster{
		Kernel: kernel.New(seed), lives: map[message.Epoch]*cellLife{},
		hotBytes: [...]int64{0, 1, 4 << 10}[seed%3],
	}
	c.Transcript, c.checker, c.workload = transcript, newChecker(c), newWorkload(c)
	defer c.Close()
	defer func() {
		if cause := recover(); c.checker.violation != nil {
			err = c.checker.violation
		} else if cause != nil {
			err = fmt.Errorf("panic at %v: %v\n%s", c.Now(), cause, debug.Stack())
		}
	}()
	script(c)
	return nil
}

// found starts every node, and returns when all are ready.
func (c *cluster) found(s shape) {
	c.shape = s
	c.Notef("%+v", s)
	c.lists = []config.Members{founders(s)}
	for i := range s.caches + c.spareCaches {
		c.caches = append(c.caches, newCacheNode(c, i))
	}
	for _, member := range c.members().Schedulers {
		newScheduler(c, member, c.members())
	}
	for i := range s.builders {
		c.builders = append(c.builders, newBuilder(c, i))
	}
	c.users = newUsers(c)
	c.permit = config.PermitFound
	c.offerPermit()
	if c.restore(); !s.upgrading {
		c.raiseProtocol()
	}
	if c.cells > 0 && !s.upgrading {
		c.setCells(c.cells)
	}
	if c.founded != nil {
		c.founded()
	}
}

// setCells is an admin's command, with 0 for auto.
func (c *cluster) setCells(cells int) {
	waitingFor := "a leader"
	for deadline := c.Now() + time.Minute; waitingFor != ""; c.wait(50 * time.Millisecond) {
		if c.Now() > deadline {
			c.checker.failf(ruleEnds, "a change of the number of cells waits for %s", waitingFor)
		}
		if leader := c.leader(); leader != nil {
			t := leader.life.term
			t.post(func() { waitingFor = t.leader.SetCells(cells) })
		}
	}
}

// await runs the cluster until done. It is a violation if that takes longer than limit.
func (c *cluster) await(what string, limit time.Duration, done func() bool) {
	if !c.run(limit, done) {
		c.noteWaits()
		c.checker.failf(ruleEnds, "waited %v for %s", limit, what)
		panic(c.checker.violation)
	}
}

// noteWaits puts into the transcript what the cells say of each unfinished build.
func (c *cluster) noteWaits() {
	cells, _ := c.running()
	for _, life := range cells {
		for _, b := range life.by.builds {
			reply := life.inspect(b.Record.GetId(), message.Obstacles)
			c.Notef("in cell %d, %s runs %v, and waits: %v", life.Cell, b.Record.GetId(), reply.Steps, reply.Obstacles)
		}
	}
}

func (c *cluster) wait(duration time.Duration) { c.run(duration, func() bool { return false }) }

func (c *cluster) run(limit time.Duration, done func() bool) bool {
	return c.RunUntil(limit, func() bool {
		if c.checker.violation != nil {
			panic(c.checker.violation)
		}
		return done()
	})
}

// calm ends every fault that needs no restart.
func (c *cluster) calm() {
	c.Notef("the faults end")
	c.Unruly = false
	c.Heal()
	for _, b := range c.builders {
		b.draining = false
	}
	for _, n := range c.nodes {
		n.Process.Resume()
		n.Pace = 1
		n.setDisk(healthy)
	}
}

// restore starts every node, and demands that all become synced unaided.
func (c *cluster) restore() {
	c.calm()
	for _, n := range c.nodes {
		n.start()
	}
	c.await("every node to be synced", time.Minute, func() bool {
		return c.leader() != nil && !slices.ContainsFunc(c.nodes, func(n *node) bool { return !n.synced() })
	})
}

// leader returns the scheduler that leads the latest term, or nil.
func (c *cluster) leader() *scheduler {
	for _, s := range c.schedulers {
		if t := s.life.term; s.up() && t != nil && t.number == c.checker.term {
			return s
		}
	}
	return nil
}

// running returns the cells of the latest term's leader that are running, and whether those are all.
func (c *cluster) running() (cells []*cellLife, all bool) {
	if leader := c.leader(); leader != nil {
		return leader.life.term.running()
	}
	return nil, false
}

// cell returns one of those, or nil.
func (c *cluster) cell() *cellLife {
	if cells, _ := c.running(); len(cells) > 0 {
		return cells[0]
	}
	return nil
}

// awaitBuilds demands that every submission gets its result.
func (c *cluster) awaitBuilds(limit time.Duration) {
	c.await("every build to end", limit, func() bool { return c.users.waiting == 0 })
}

// conclude brings every node back, and checks what each holds.
func (c *cluster) conclude() {
	c.restore()
	for deadline := c.Now() + time.Minute; !c.checker.schedulersAgree(); c.wait(200 * time.Millisecond) {
		if c.Now() > deadline {
			c.checker.failf(ruleWriteOnce, "the schedulers hold different traces or results")
		}
	}
	c.checker.readBack()
}

func (c *cluster) must(err error) {
	if err != nil {
		panic(err)
	}
}
