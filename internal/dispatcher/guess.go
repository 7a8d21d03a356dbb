package dispatcher

import (
	"math"
	"slices"

	"github.com/quarrylabs/quarry/internal/dispatcher/queue"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A speculator runs, on spare slots, the steps that a generator is guessed to write. Invariants:
//   - A guessed step waits in a line of its own, and becomes a task only as it starts. So it is in no build's way,
//     and counts in no figure of waiting or demand.
//   - A guess only listens to a task. While no build needs that, it is stopped for any other, and is never tried again.
//   - A build that wants the step joins its task as it would any other. If the guessed run then fails, the step
//     runs again, since it may have failed only for the processors or memory that it gave up.
type speculator struct {
	*assigner
	toDeliver []*Guess // that have answers for the next Flush
}

// guessesPerTick, and the pool's speedup, bound the starts of guessed steps, so that they make no burst.
const guessesPerTick = 32

// A Guess is the steps of one guessed recipe.
type Guess struct {
	speculator *speculator
	user       string
	deliver    func([]*step.Answer)
	lines      []*guessLine // its place in line, in each pool
	tasks      []*task
	answers    []*step.Answer // to deliver at the next Flush
	ended      bool
}

type (
	guessLine   = queue.Share[guessedStep, guessInPool]
	guessedStep struct{ step.Want }
	guessInPool struct {
		*Guess
		pool *pool
	}
)

// Queued implements queue.Step.
func (guessedStep) Queued() bool { return true }

// guesses are those of one pool.
type guesses struct {
	line    queue.Queue[guessedStep, guessInPool]
	running []*attempt // oldest first: all that no build needs, and some that were so
	started int        // since the last tick
}

// NewGuess returns a Guess that wants nothing yet. Flush calls deliver with its answers.
func (sp *speculator) NewGuess(user string, deliver func([]*step.Answer)) *Guess {
	return &Guess{speculator: sp, user: user, deliver: deliver}
}

// Want asks for steps. One that does not succeed at its first try is answered with a failure, or never.
func (g *Guess) Want(wants []step.Want) {
	for _, want := range wants {
		platform, _ := want.Command.Placement()
		if !g.speculator.Fleet.Knows(platform) || g.listen(want) {
			continue
		}
		p := g.speculator.Fleet.Pool(platform, want.Image)
		at := slices.IndexFunc(g.lines, func(l *guessLine) bool { return l.Build.pool == p })
		if at < 0 {
			at, g.lines = len(g.lines), append(g.lines, p.Work.guesses.line.Open(g.user, wire.Normal, guessInPool{g, p}))
		}
		g.lines[at].Add([]queue.Claim[guessedStep]{{Step: guessedStep{want}, Remaining: want.Remaining}})
	}
}

// listen reports whether the step has a task already, or may have an entry.
func (g *Guess) listen(want step.Want) bool {
	t := g.speculator.tasks.get(taskKey{id: want.ID})
	if fetches := g.speculator.tasks.rivals(taskKey{id: want.ID}); len(fetches) > 0 {
		t = fetches[0]
	}
	if t != nil {
		t.guesses, g.tasks = append(t.guesses, g), append(g.tasks, t)
		return true
	}
	entries, err := g.speculator.config.Recorded([]step.ID{want.ID}, want.AbsentAt)
	if err == nil && entries[0] != nil {
		g.answer(&step.Answer{ID: want.ID, Entry: entries[0]})
	}
	return err != nil || entries[0] != nil
}

func (g *Guess) answer(answer *step.Answer) {
	if g.answers == nil {
		g.speculator.toDeliver = append(g.speculator.toDeliver, g)
	}
	g.answers = append(g.answers, answer)
}

// tellGuesses takes the entry with which t ends, or nil.
func (t *task) tellGuesses(entry *step.Entry) {
	if len(t.guesses) == 0 {
		return
	}
	answer := &step.Answer{ID: t.id, Entry: entry}
	if entry == nil {
		answer.Failure = step.Fail(step.Cancelled, "the guessed step has not succeeded")
	}
	for _, g := range t.guesses {
		g.answer(answer)
	}
	t.guesses = nil
}

// End stops the steps that only g was waiting for.
func (g *Guess) End() {
	g.ended = true
	for _, line := range g.lines {
		line.Close()
	}
	for _, t := range g.tasks {
		t.guesses = slices.DeleteFunc(t.guesses, func(other *Guess) bool { return other == g })
		if t.isGuessed() && len(t.guesses) == 0 {
			g.speculator.end(t)
		}
	}
}

// isGuessed reports whether t runs for guesses alone. t may be nil.
func (t *task) isGuessed() bool {
	return t != nil && t.speculative && t.state == running
}

func (sp *speculator) deliverGuessed() {
	for _, g := range sp.toDeliver {
		if !g.ended {
			g.deliver(g.answers)
		}
		g.answers = nil
	}
	sp.toDeliver = nil
}

func (gs *guesses) tick() {
	gs.started, gs.running = 0, slices.DeleteFunc(gs.running, func(a *attempt) bool { return !a.task.isGuessed() })
}

// startGuessed follows assign. A step for which no builder has room is left for its build to want.
func (sp *speculator) startGuessed(p *pool) {
	for gs := &p.Work.guesses; len(p.Free) > 0 && !p.Free[0].Shunned(); {
		line, want := gs.line.Next()
		if line == nil {
			return
		}
		if _, waiting := p.Work.queue.Next(); waiting != nil || sp.pace.results.credit.short {
			return
		}
		if float64(gs.started) >= guessesPerTick*(1+p.Work.speedup.extra) {
			p.Work.speedup.used = true
			return
		}
		if line.TakeFront(); line.Build.listen(want.Want) || !sp.takeover.earlier[want.ID].isZero() {
			continue
		}
		line.Serve()
		line.Hold(0)
		gs.started++
		t := &task{
			taskKey: taskKey{id: want.ID, urls: urlsOf(want.Command)}, spec: want.Task, pool: p,
			need: needOf(want.Command), created: sp.now,
			remaining: want.Remaining, roams: step.Roams(want.Command, want.Inputs),
			fetch: fetchingOf(want.Command), speculative: true,
		}
		options := sp.options(t)
		options.Ahead = math.MaxInt // so it waits for no builder
		if chosen, _ := sp.placer.Choose(sp.describe(t), options); chosen != nil {
			sp.tasks.put(t)
			lease := sp.leaseForNobody(t, sp.Fleet.Named(chosen.Name))
			lease.Nice, lease.Guessed = mostNice, true
			line.Build.listen(want.Want)
			gs.running = append(gs.running, t.attempts[0])
			sp.totals.guessed++
		}
	}
}
