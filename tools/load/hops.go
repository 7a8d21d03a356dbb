package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/quarrylabs/quarry/internal/fakerepo/oracle"
	"github.com/quarrylabs/quarry/internal/fakerepo/plan"
	"github.com/quarrylabs/quarry/internal/fakerepo/runner"
)

// A hop is a step on the chain that held up a build. Each waited for the one before it.
type hop struct {
	oracle.Link
	builder  string
	proposed time.Time // when its result reached the leader
	// before and beyond are what the hop added to the wait, before it started and beyond its own duration.
	// They compare the clocks of different machines, whose errors move time between hops and leave the sum.
	before, beyond time.Duration
}

// An account divides a build's added wait, to the nanosecond. See journal/hops.md.
type account struct {
	job *job
	// root is the build whose configure step begins the chain. It is another one if the job waited for that one's steps.
	root               *job
	late, seal, upload time.Duration // in the root's client
	hops               []hop
	exit               time.Duration
	// rest is what the perfect farm does not explain, as when a step's first build was cancelled.
	rest time.Duration
}

// A loss is one part of an added wait.
type loss struct {
	where string
	time  time.Duration
}

// losses lists the parts in the order of their coming. Their sum is the job's added wait.
func (a *account) losses() []loss {
	client := "the client"
	if a.root != a.job {
		client = "another build's client"
	}
	losses := []loss{
		{client + ", started late", a.late}, {client + ", sealing", a.seal}, {client + ", uploading", a.upload},
	}
	for _, h := range a.hops {
		step := string(h.Verb)
		if h.For != a.job.build.ID {
			step = "inherited " + step
		}
		losses = append(losses, loss{step + ", before its start", h.before}, loss{step + ", beyond its duration", h.beyond})
	}
	return append(losses, loss{"the build's end, and the client's exit", a.exit}, loss{"unexplained", a.rest})
}

// A tracer follows the chains of one round's builds. It is safe for concurrent use.
type tracer struct {
	epoch time.Time
	jobs  map[string]*job // those that succeeded, by id
	// ran gives, by name, the steps of a build that ended after it began.
	ran map[*job]func() (map[string]runner.Step, error)

	mu     sync.Mutex
	oracle *oracle.Oracle
}

// newTracer calls list at most once for each job.
func (m *monorepo) newTracer(jobs []*job, list func(id string) ([]runner.Step, error)) *tracer {
	t := &tracer{
		epoch: m.epoch, oracle: m.oracle,
		jobs: map[string]*job{}, ran: map[*job]func() (map[string]runner.Step, error){},
	}
	for _, j := range jobs {
		if j.err != nil || m.soonForgets(j.build.End) {
			continue
		}
		t.jobs[j.build.ID], t.ran[j] = j, sync.OnceValues(func() (map[string]runner.Step, error) {
			steps, err := list(j.build.ID)
			ran := map[string]runner.Step{}
			for _, step := range steps {
				if step.Outputs = nil; step.Recorded.After(j.start) || step.Name == string(plan.Configure) {
					ran[step.Name] = step
				}
			}
			return ran, err
		})
	}
	return t
}

// account walks back from the end of a job that succeeded. At an inherited step it goes on in the build
// that started it.
func (t *tracer) account(ctx context.Context, j *job) (*account, error) {
	a := &account{job: j, root: j}
	var runs []runner.Step
	for step := ""; step != string(plan.Configure); {
		ran, err := t.ran[a.root]()
		if err != nil || ctx.Err() != nil {
			return nil, fmt.Errorf("listing build %s: %w", a.root.build.ID, errors.Join(err, ctx.Err()))
		}
		t.mu.Lock()
		link := t.oracle.Before(a.root.sighting(t.epoch), step, func(name string) time.Time { return ran[name].Recorded })
		t.mu.Unlock()
		step = link.Name
		a.hops = append(a.hops, hop{Link: link, builder: ran[step].Builder, proposed: ran[step].Recorded})
		runs = append(runs, ran[step])
		a.root = cmp.Or(t.jobs[link.For], a.root)
	}
	slices.Reverse(a.hops)
	slices.Reverse(runs)

	ready := a.root.start.Sub(t.epoch)
	perfect := ready
	for i, run := range runs {
		h, started, recorded := &a.hops[i], run.Started.Sub(t.epoch), run.Recorded.Sub(t.epoch)
		h.before, h.beyond = started-ready, recorded-started-h.Duration
		a.excuse(h.Ends-h.Duration-perfect, a.hops[:i])
		ready, perfect = recorded, h.Ends
		if i == 0 {
			phase := func(name string) time.Duration { return time.Duration(a.root.phase(name) * float64(time.Second)) }
			a.late, a.seal, a.upload = a.root.build.Start.Sub(a.root.start), phase("seal"), phase("upload")
			h.before -= a.late + a.seal + a.upload
		}
	}
	a.exit = j.build.End.Sub(t.epoch) - ready
	a.excuse(j.start.Sub(t.epoch)+j.forecast.CriticalPath-perfect, a.hops)
	return a, nil
}

// excuse takes slack off the losses so far. Slack is time for which the perfect farm would wait for some other step, so
// a chain may lose that much for nothing. The latest hops go first, since pacing uses up slack at the step that has it.
func (a *account) excuse(slack time.Duration, hops []hop) {
	var losses []*time.Duration
	for i := range slices.Backward(hops) {
		if h := &hops[i]; h.before >= h.beyond {
			losses = append(losses, &h.before, &h.beyond)
		} else {
			losses = append(losses, &h.beyond, &h.before)
		}
	}
	for _, lost := range append(losses, &a.upload, &a.seal, &a.late) {
		excused := max(0, min(*lost, slack))
		*lost, slack = *lost-excused, slack-excused
	}
	a.rest -= slack
}
