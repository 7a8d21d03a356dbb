// Package priority gives a builder's processors to its most urgent work first.
//
// Go shares them evenly among goroutines, so a burst of steps would all be staged at once, and an urgent
// one would get a small share. Instead, work takes a turn for as long as it only computes or uses the
// disk. It never holds one while it waits for the network or for other work.
package priority

import (
	"context"
	"runtime"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Background is the niceness of work that no step waits for. A step's own is from 0 to 19.
	Background = 20
	// patience is how long work lets others pass, for each step of niceness between them. So none starves.
	patience = 100 * time.Millisecond
	// quantum is how long a turn lasts before work of the same niceness gets one.
	quantum = 20 * time.Millisecond
)

// Processors is how many the process may use, whatever GOMAXPROCS is set to later.
var Processors = runtime.GOMAXPROCS(0)

type niceKey struct{}

// With gives the work under a context a niceness. Without one it has 0, the most urgent.
func With(ctx context.Context, nice int) context.Context {
	return context.WithValue(ctx, niceKey{}, nice)
}

func niceOf(ctx context.Context) int {
	nice, _ := ctx.Value(niceKey{}).(int)
	return nice
}

// A Queue hands out a number of turns, earliest deadline first. Work of niceness 0 gets its
// first at once, beyond that number if need be.
type Queue struct {
	size   int
	queued atomic.Bool // more work wants a turn than size

	mu      sync.Mutex
	holders int
	waiting []*Turn // by deadline, which does not change while one waits
}

// NewQueue returns a Queue of so many turns.
func NewQueue(size int) *Queue { return &Queue{size: size} }

// A Turn belongs to one goroutine, which must not take a second.
type Turn struct {
	queue   *Queue
	nice    int
	asked   time.Time // from which its deadline counts
	began   time.Time
	granted chan struct{}
}

func (t *Turn) deadline() time.Time { return t.asked.Add(time.Duration(t.nice) * patience) }

// Take waits for a turn, or for the end of ctx. End must follow in both cases.
func (q *Queue) Take(ctx context.Context) *Turn {
	t := &Turn{queue: q, nice: niceOf(ctx), asked: time.Now()}
	q.mu.Lock()
	t.await(ctx, t.nice == 0)
	return t
}

// await unlocks the queue.
func (t *Turn) await(ctx context.Context, atOnce bool) {
	q := t.queue
	t.granted = make(chan struct{})
	due := t.deadline()
	at := sort.Search(len(q.waiting), func(i int) bool { return q.waiting[i].deadline().After(due) })
	if q.waiting = slices.Insert(q.waiting, at, t); atOnce {
		q.grant(at)
	}
	q.dispatch()
	q.mu.Unlock()
	select {
	case <-t.granted:
	case <-ctx.Done():
		q.mu.Lock()
		defer q.mu.Unlock()
		if at := slices.Index(q.waiting, t); at >= 0 {
			q.grant(at)
		}
	}
}

func (q *Queue) dispatch() {
	for q.holders < q.size && len(q.waiting) > 0 {
		q.grant(0)
	}
	q.queued.Store(len(q.waiting) > 0 || q.holders > q.size)
}

func (q *Queue) grant(at int) {
	t := q.waiting[at]
	q.waiting = slices.Delete(q.waiting, at, at+1)
	q.holders++
	t.began = time.Now()
	close(t.granted)
}

// Yield lets more urgent work go first, and returns the error of ctx. It is cheap enough to call for each file.
func (t *Turn) Yield(ctx context.Context) error {
	q := t.queue
	if !q.queued.Load() {
		return ctx.Err()
	}
	q.mu.Lock()
	now := time.Now()
	spent := now.Sub(t.began) >= quantum
	if spent {
		t.asked = now
	}
	passed := len(q.waiting) > 0 && q.waiting[0].deadline().Before(t.deadline())
	if spent || passed || q.holders > q.size && now.Before(t.deadline()) {
		q.holders--
		t.await(ctx, false)
	} else {
		q.mu.Unlock()
	}
	return ctx.Err()
}

// Spare returns a turn for a helper of the most urgent work, or nil if none is idle.
func (t *Turn) Spare(ctx context.Context) *Turn {
	q := t.queue
	if q.mu.Lock(); t.nice > 0 || q.holders >= q.size {
		q.mu.Unlock()
		return nil
	}
	spare := &Turn{queue: q, asked: t.asked}
	spare.await(ctx, true)
	return spare
}

// End passes the turn on.
func (t *Turn) End() {
	t.queue.mu.Lock()
	defer t.queue.mu.Unlock()
	t.queue.holders--
	t.queue.dispatch()
}

// Workers returns how many fetches the work under ctx should make at once, of so many that a large machine would.
// Even one processor needs several, since a busy cache takes many times as long to answer as it does to check that.
func Workers(ctx context.Context, most int) int {
	if niceOf(ctx) == Background {
		return min(most, 4*Processors)
	}
	return min(most, 12*Processors)
}
