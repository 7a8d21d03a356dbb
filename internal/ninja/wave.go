package ninja

// This file turns the tasks of a wave into steps, once their tools have been tried.

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/ninja/command"
	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/parallel"
	"github.com/quarrylabs/quarry/internal/ninja/predict"
	"github.com/quarrylabs/quarry/internal/ninja/state"
	"github.com/quarrylabs/quarry/internal/ninja/translate"
	"github.com/quarrylabs/quarry/internal/ninja/verdict"
)

// maxWaves bounds the waves under way. Tasks that become ready meanwhile gather for the next.
const maxWaves = 16

// cluster is what a build knows of its steps.
type cluster struct {
	unmapped  int  // see adviseMaps
	spurious  bool // a step has failed that did not fail here
	learnt    map[disk.ID]disk.Sight
	withheld  map[disk.ID]bool // from some wave, since they may be private
	trials    map[string]*trial
	responses map[*task][]response
	binaries  map[string]bool // whether a program is no script
	progress  map[*round]client.Progress
	paths     pathIndex
	searches  map[string][]disk.ID
	programs  map[string]string
	timing    map[content.Digest]bool // whether a file has the compiler compare times
	naming    map[content.Digest]bool // whether a file spells a mount
	scripts   map[content.Digest]bool // whether a file is a linker script that places sections
}

func newCluster() cluster {
	return cluster{
		learnt: map[disk.ID]disk.Sight{}, withheld: map[disk.ID]bool{}, trials: map[string]*trial{}, responses: map[*task][]response{}, searches: map[string][]disk.ID{},
		binaries: map[string]bool{}, progress: map[*round]client.Progress{}, programs: map[string]string{},
		timing: map[content.Digest]bool{},
		naming: map[content.Digest]bool{}, scripts: map[content.Digest]bool{},
	}
}

// A trial is a predict.Trial that has been asked for in this build.
type trial struct {
	ended chan struct{}
	*state.Tool
	err error
}

// An offer is a task as the cluster gets it.
type offer struct {
	translate.Step
	task   *task
	job    *command.Job
	inputs []string // that the project has declared for it
	needs  []*offer
	path   []string
	tools  map[*command.Compiler][]*trial
	all    []*trial
	// checkout is unset if no result may leave this one.
	checkout command.Checkout

	ancestors map[*offer]bool // once they are wanted
}

func (b *build) startWave(ctx context.Context) {
	if len(b.forCluster) == 0 || b.waves == maxWaves {
		return
	}
	w := b.gather(b.forCluster)
	b.forCluster = nil
	b.waves++
	b.spawn(func() error {
		defer func() { b.waves-- }()
		if err := b.send(ctx, w); ctx.Err() == nil {
			return err
		}
		return nil
	})
}

// send returns once each task of the wave is done or has been released.
func (b *build) send(ctx context.Context, w *wave) error {
	rounds, offers, err := b.makeOffers(ctx, w)
	if err != nil || len(rounds) == 0 {
		return err
	}
	b.report.Lap("try")
	base := b.takeSnapshot(ctx, offers)
	if refusal := b.unreadable.Load(); refusal != nil {
		return refusal
	}
	b.pinMapped(offers, base)
	b.report.Lap("scan")
	if len(rounds) > 1 && !b.offline {
		b.await(func() {
			// A question finds out sooner than an upload that nobody is there.
			if _, _, err = b.farm.Quarantined(ctx, "", nil); err == nil {
				err = base.Upload(ctx, b.farm.Store())
			}
		})
		// Each round will meet that.
		if _, changed := errors.AsType[*content.ChangedError](err); !changed && b.unlessUnreachable(err) != nil {
			return err
		}
	}
	var group sync.WaitGroup
	for _, r := range rounds {
		r.base = base
		group.Add(1)
		b.spawn(func() error {
			defer group.Done()
			if err := b.runRound(ctx, r); ctx.Err() == nil {
				return err
			}
			return nil
		})
	}
	b.await(group.Wait)
	return nil
}

// makeOffers leaves out the tasks whose tools turn out not to be what they seem, and those that wait for them.
func (b *build) makeOffers(ctx context.Context, w *wave) (rounds []*round, commands []*offer, _ error) {
	offers := make(map[*task]*offer, len(w.roundOf))
	for t := range w.roundOf {
		if offers[t] = b.newOffer(t); t.job != nil {
			b.tryTools(ctx, offers[t])
			commands = append(commands, offers[t])
		}
	}
	for _, word := range translate.Utilities { // they take no time beside the compiler's, and so need no turn of their own
		b.tryTool(ctx, commands[0], predict.Utility(word))
	}
	if err := b.awaitTrials(commands); err != nil {
		return nil, nil, err
	}
	b.judgePortability(commands)
	for _, o := range commands {
		for _, word := range o.Utilities() {
			o.all = append(o.all, b.tryTool(ctx, o, predict.Utility(word)))
		}
	}
	if err := b.awaitTrials(commands); err != nil {
		return nil, nil, err
	}
	commands = commands[:0]
	for _, tasks := range w.rounds {
		r, pools := &round{}, map[string][]*offer{}
		for _, t := range tasks {
			o := offers[t]
			if !b.connectOffer(o, offers) {
				delete(offers, t)
				b.release(t)
				continue
			}
			if r.offers = append(r.offers, o); t.job == nil {
				continue
			}
			// An unread layer is no input, so a pool's bound costs no hits.
			if depth, earlier := b.graph.Pools[t.Pool], pools[t.Pool]; depth > 0 && len(earlier) >= depth {
				o.need(earlier[len(earlier)-depth])
			}
			t.lessons, pools[t.Pool], commands = len(b.learnt), append(pools[t.Pool], o), append(commands, o)
		}
		if len(r.offers) > 0 {
			rounds = append(rounds, r)
		}
	}
	return rounds, commands, nil
}

func (o *offer) need(other *offer) {
	o.needs, o.Needs = append(o.needs, other), append(o.Needs, &other.Step)
}

func (b *build) connectOffer(o *offer, offers map[*task]*offer) bool {
	for _, need := range o.task.allNeeds() {
		if offers[need] != nil {
			o.need(offers[need])
		} else if need.phase != done {
			return false
		}
	}
	for _, trial := range o.all {
		o.task.here = cmp.Or(o.task.here, trial.Objection)
	}
	return o.task.here == ""
}

func (b *build) newOffer(t *task) *offer {
	o := &offer{task: t, job: t.job, Step: translate.Step{Output: t.name}}
	if t.job == nil {
		return o
	}
	o.Text, o.Env, o.path = t.job.Text, maps.Clone(b.machine.Env), b.machine.Path(t.job)
	if o.Rspfile, o.RspfileContent = t.Rspfile(), t.RspfileContent(); t.Deps() != "" {
		o.Depfile = t.Depfile()
	}
	if declaration := b.declarationOf(t); declaration != nil {
		o.inputs = declaration.Inputs
		for _, name := range declaration.Env {
			if value, set := os.LookupEnv(name); set {
				o.Env[name] = value
			}
		}
	}
	o.Env["PATH"] = strings.Join(o.path, ":")
	return o
}

func (b *build) declarationOf(t *task) *command.Declaration {
	if len(b.declarations) == 0 {
		return nil
	}
	return b.declarations.Find(t.Rule, t.outputNames())
}

func (b *build) tryTools(ctx context.Context, o *offer) {
	o.all, o.tools = []*trial{b.tryTool(ctx, o, predict.Shell)}, map[*command.Compiler][]*trial{}
	for _, call := range o.task.job.Calls {
		for _, asked := range predict.Trials(call) {
			trial := b.tryTool(ctx, o, asked)
			o.all, o.tools[call.Compiler] = append(o.all, trial), append(o.tools[call.Compiler], trial)
		}
	}
}

// tryTool starts a trial, unless this build has, or all that an earlier one looked at is the same.
func (b *build) tryTool(ctx context.Context, o *offer, asked predict.Trial) *trial {
	key := o.Env["PATH"] + "\n" + asked.Script
	tried := b.trials[key]
	if tried != nil {
		return tried
	}
	tried = &trial{ended: make(chan struct{}), Tool: b.state.Tools[key]}
	b.trials[key] = tried
	nobody := new(task)
	if tried.Tool != nil && tried.Command == b.surroundings.remote &&
		b.doubtOfLooks(nobody, &tried.Record, false).level == verdict.None {
		close(tried.ended)
		return tried
	}
	env := []string{"PATH=" + o.Env["PATH"]}
	for name, value := range b.machine.Env {
		env = append(env, name+"="+value)
	}
	b.spawn(func() error {
		defer close(tried.ended)
		var found *predict.Finding
		if b.await(func() { found, tried.err = asked.Run(ctx, b.runner, env) }); tried.err != nil {
			return nil
		}
		b.files.Rescan()
		tried.Tool = &state.Tool{Includes: found.Includes, Libraries: found.Libraries, Objection: found.Objection}
		b.recordLooks(nobody, &tried.Record, &found.Observation)
		if b.signListings(nobody, &tried.Record, &found.Observation); found.Objection == "" {
			tried.Command, b.state.Tools[key], b.state.Changed = b.surroundings.remote, tried.Tool, true
		}
		return nil
	})
	return tried
}

func (b *build) awaitTrials(offers []*offer) (err error) {
	b.await(func() {
		for _, o := range offers {
			for _, trial := range o.all {
				<-trial.ended
				err = cmp.Or(err, trial.err)
			}
		}
	})
	return err
}

func (b *build) judgePortability(offers []*offer) {
	spellings := b.translator.Workspace.Spellings()
	holds := func(word string) bool { return spellings.HeldBy([]byte(word)) }
	if !b.translator.CanMove() || b.machine.Env["PWD"] != "" || slices.ContainsFunc(slices.Collect(maps.Values(b.machine.Env)), holds) {
		return
	}
	inProject := map[*trial]bool{}
	for _, trial := range b.trials {
		select {
		case <-trial.ended:
			inProject[trial] = trial.Tool != nil && slices.ContainsFunc(trial.Includes, func(dir string) bool { return b.inProject(b.locate(dir + "/.")) })
		default:
		}
	}
	parallel.For(len(offers), func(i int) {
		o := offers[i]
		hasToolchain := slices.ContainsFunc(o.all, func(trial *trial) bool { return inProject[trial] })
		checkout := command.Checkout{Mounts: b.layout.Mounts, Holds: holds, HasToolchain: hasToolchain, KeepsDepfile: o.Depfile == ""}
		for _, trial := range o.all {
			if inProject[trial] {
				checkout.Canonical = append(checkout.Canonical, trial.Includes...)
			}
		}
		o.checkout, o.Portability = checkout, o.task.job.Portability(checkout)
	})
}
