// Package kernel is a simulated clock, network and set of processes. It runs one
// event at a time and draws every choice from one seed, so a seed replays a run.
// It knows nothing of Quarry.
package kernel

import (
	"container/heap"
	"fmt"
	"io"
	"math/rand/v2"
	"time"
)

// A Kernel is one simulation. It belongs to one goroutine.
type Kernel struct {
	Random *rand.Rand
	// Transcript, if not nil, gets a line for each call of Notef.
	Transcript io.Writer
	// Unruly makes the network lose, repeat and delay messages, and break streams.
	Unruly bool
	// OnMachine, if not nil, is told of each new machine.
	OnMachine func(*Machine)

	now      time.Duration
	serial   uint64
	queue    queue
	current  *Process // whose event is running
	machines []*Machine
}

type event struct {
	at      time.Duration
	serial  uint64
	process *Process // nil for the world outside the machines
	do      func()
}

type queue []*event

func (q queue) Len() int      { return len(q) }
func (q queue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *queue) Push(e any)   { *q = append(*q, e.(*event)) }

func (q queue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].serial < q[j].serial
}

func (q *queue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// New returns a simulation in which nothing has happened.
func New(seed uint64) *Kernel { return &Kernel{Random: rand.New(rand.NewPCG(seed, 0))} }

// Now returns the true time since the start.
func (k *Kernel) Now() time.Duration { return k.now }

// Chance is true once in n calls, on average.
func (k *Kernel) Chance(n int) bool { return k.Random.IntN(n) == 0 }

// Within returns a duration below limit.
func (k *Kernel) Within(limit time.Duration) time.Duration {
	return time.Duration(k.Random.Int64N(int64(limit)))
}

// Pick returns one of some things.
func Pick[T any](k *Kernel, from []T) T { return from[k.Random.IntN(len(from))] }

// Notef adds a line to the transcript.
func (k *Kernel) Notef(format string, args ...any) {
	if k.Transcript != nil {
		_, _ = fmt.Fprintf(k.Transcript, "%13.9f %s\n", k.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

// Schedule runs do after a delay, whatever becomes of the machines.
func (k *Kernel) Schedule(delay time.Duration, do func()) { k.schedule(nil, delay, do) }

func (k *Kernel) schedule(process *Process, delay time.Duration, do func()) {
	k.serial++
	heap.Push(&k.queue, &event{k.now + max(delay, 0), k.serial, process, do})
}

// RunUntil runs events until done, which it asks after each, is true. It gives up after limit.
func (k *Kernel) RunUntil(limit time.Duration, done func() bool) bool {
	for deadline := k.now + limit; !done(); {
		if len(k.queue) == 0 || k.queue[0].at > deadline {
			k.now = deadline
			return false
		}
		k.run(heap.Pop(&k.queue).(*event))
	}
	return true
}

func (k *Kernel) run(e *event) {
	switch k.now = e.at; {
	case e.process == nil:
		e.do()
	case e.process.dead:
	case e.process.paused:
		e.process.held = append(e.process.held, e.do)
	default:
		k.current = e.process
		e.do()
		if k.current = nil; e.process.dead {
			e.process.reap()
		}
	}
}

// Close ends every process.
func (k *Kernel) Close() {
	k.current = nil
	for _, m := range k.machines {
		m.Process.dead = true
		m.Process.reap()
	}
}
