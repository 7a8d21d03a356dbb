package filetree

import (
	"context"
	"runtime"
	"slices"
	"sync"
)

// maxReaders leaves a large machine some cores for the work that goes on beside a scan.
const maxReaders = 24

// A job never waits for another. It closes what it opens, and hands no descriptor
// on: one means nothing to another reader.
type job func(*reader)

// A pool runs jobs, which may add more, and takes on readers as a backlog forms. The latest go first, so that
// directories are finished all through a scan. Level by level, nearly all would wait for the last level.
type pool struct {
	ctx   context.Context //nolint:containedctx // A pool lasts for one call.
	stats *StatCache      // may be nil
	most  int             // readers

	mu            sync.Mutex
	changed       sync.Cond
	jobs          []job
	readers, busy int
}

// runJobs returns once jobs, and all that they add, have run. The caller is the first reader.
func runJobs(ctx context.Context, stats *StatCache, jobs []job) {
	c := &pool{ctx: ctx, stats: stats, most: min(runtime.GOMAXPROCS(0), maxReaders), readers: 1}
	c.changed.L = &c.mu
	c.add(jobs...)
	c.work()
}

// lock tries for about as long as a thread takes to sleep and wake. Nobody holds it for longer, unless preempted.
func (c *pool) lock() {
	const tries = 2000
	for range tries {
		if c.mu.TryLock() {
			return
		}
	}
	c.mu.Lock()
}

func (c *pool) add(jobs ...job) {
	c.lock()
	c.jobs = append(c.jobs, jobs...)
	slices.Reverse(c.jobs[len(c.jobs)-len(jobs):]) // these keep their order
	more := max(0, min(c.busy+len(c.jobs), c.most)-c.readers)
	c.readers += more
	c.mu.Unlock()
	for range jobs {
		c.changed.Signal()
	}
	for range more {
		go func() {
			ownDescriptorTable()
			c.work()
		}()
	}
}

func (c *pool) work() {
	r := newReader(c)
	c.lock()
	defer c.mu.Unlock()
	for c.busy+len(c.jobs) > 0 {
		if len(c.jobs) == 0 {
			c.changed.Wait()
			continue
		}
		next := c.jobs[len(c.jobs)-1]
		c.jobs = c.jobs[:len(c.jobs)-1]
		c.busy++
		c.mu.Unlock()
		next(r)
		r.handOver()
		c.lock()
		c.busy--
	}
	c.changed.Broadcast()
}

// A join collects the outcomes of jobs. Of several errors it keeps the one of the
// least rank, so that the same tree always gives the same message.
type join struct {
	then func(error)

	mu   sync.Mutex
	left int
	err  error
	rank int
}

func (j *join) expect(outcomes int) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.left += outcomes
}

// report calls then after the last outcome that is expected.
func (j *join) report(rank int, err error) {
	j.mu.Lock()
	if err != nil && (j.err == nil || rank < j.rank) {
		j.err, j.rank = err, rank
	}
	j.left--
	last := j.left == 0
	j.mu.Unlock()
	if last {
		j.then(j.err)
	}
}
