package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// A source of these steps begins with the seconds that its step sleeps.
const holdScript = `read seconds rest <in; [ "$seconds" = 0 ] || sleep "$seconds"; cp in out`

// inFlight is builds that cannot end, since each has scattered steps that sleep for most of an hour.
type inFlight struct {
	*benchmark
	base string // a checkout with no edits
	ids  []string
}

func (f *inFlight) newSteps() int { return max(f.steps*3/100, 1) }

// shuffled lists the steps of a build, the new ones first.
func (f *inFlight) shuffled(build int) []int {
	return rand.New(rand.NewPCG(f.settings.Seed, uint64(build))).Perm(f.steps)
}

func (f *inFlight) writeSource(checkout string, i, seconds, build int) error {
	file := filepath.Join(checkout, sourceName(i))
	text := fmt.Appendf(nil, "%d seed %d, file %d, build %d\n", seconds, f.settings.Seed, i, build)
	return errors.Join(os.MkdirAll(filepath.Dir(file), 0o755), os.WriteFile(file, text, 0o644))
}

func (f *inFlight) newCheckout() (string, error) {
	l := f.newListing()
	steps := map[string]listedStep{"all": {Inputs: map[string]string{}}}
	for i := range f.steps {
		name, dir := copyName(i), path.Dir(copyName(i))
		if err := f.writeSource(l.checkout, i, 0, 0); err != nil {
			return "", err
		}
		if _, known := steps[dir]; !known {
			steps[dir], steps["all"].Inputs[dir] = listedStep{Inputs: map[string]string{}}, dir+"^out"
		}
		steps[name] = listedStep{map[string]string{"in": sourceName(i)}, []string{"sh", "-c", holdScript}, map[string]string{"out": "out"}}
		steps[dir].Inputs[path.Base(name)] = name + "^out"
	}
	return l.checkout, l.writeRecipe(steps, "all^out")
}

// submit sends every build whose number leaves that remainder, from a checkout of its own.
func (f *inFlight) submit(ctx context.Context, remainder, clients int) error {
	checkout, err := f.newCheckout()
	if err != nil {
		return err
	}
	client := f.newClient()
	for build := remainder; build < f.builds; build += clients {
		edited := f.shuffled(build)[:f.newSteps()]
		for _, i := range edited {
			err = errors.Join(err, f.writeSource(checkout, i, 3000, build+1))
		}
		args := []string{"build", filepath.Join(checkout, "build.json"), "--detach"}
		if f.users > 0 {
			args = append(args, "--user", fmt.Sprint("user", build%f.users))
		}
		out, _, refused := client.Run(ctx, append(args, "--no-retry")...)
		var accepted struct{ ID string }
		if err = errors.Join(err, refused, json.Unmarshal(out, &accepted)); err != nil {
			return fmt.Errorf("build %d: %w", build, err)
		}
		f.ids[build] = accepted.ID
		for _, i := range edited {
			err = errors.Join(err, f.writeSource(checkout, i, 0, 0))
		}
	}
	return err
}

// awaitEvaluated returns when each of those builds waits for all of its new steps.
func (f *inFlight) awaitEvaluated(ctx context.Context, ids []string) error {
	ctx, cancel := context.WithTimeout(ctx, f.timeout)
	defer cancel()
	return inParallel(ctx, len(ids), func(i int) error {
		for {
			var waits struct {
				OnBuilders int `json:"on_builders"`
				InLine     int `json:"in_line"`
			}
			out, _, err := f.farm.observer.Run(ctx, "why", ids[i])
			if err == nil && json.Unmarshal(out, &waits) == nil && waits.OnBuilders+waits.InLine == f.newSteps() {
				return nil
			}
			if sleep(ctx, 100*time.Millisecond) != nil {
				return errors.Join(err, fmt.Errorf("gate missed: build %s waits for %+v, not for %d steps", ids[i], waits, f.newSteps()))
			}
		}
	})
}

func (f *inFlight) timeCached(ctx context.Context) (time.Duration, error) {
	build, err := f.build(ctx, f.newClient(), filepath.Join(f.base, "build.json"))
	return build.End.Sub(build.Start), err
}

// question asks 100 times a second, open loop, what a build waits for, why a new step runs, or what a
// cached one printed. A few builds get most of the questions. It returns how long the answers took.
func (f *inFlight) question(ctx context.Context) (sample, error) {
	const most = 1000
	random := rand.New(rand.NewPCG(f.settings.Seed, 6))
	builds := rand.NewZipf(random, 1.3, 1, uint64(f.builds-1))
	return f.ask(ctx, questionInterval, func(i int) []string {
		if i == min(f.builds, most) {
			return nil
		}
		build := int(builds.Uint64())
		steps, id := f.shuffled(build), f.ids[build]
		return [][]string{{"why", id}, {"why", id, copyName(steps[random.IntN(f.newSteps())])}, {"logs", id, copyName(steps[len(steps)-1])}}[i%3]
	})
}

// slowestCached times cached builds, for as long as again says.
func (f *inFlight) slowestCached(ctx context.Context, again func(done int) bool) (slowest time.Duration, err error) {
	for done := 0; err == nil && (done == 0 || again(done)); done++ {
		var took time.Duration
		took, err = f.timeCached(ctx)
		slowest = max(slowest, took)
	}
	return slowest, err
}

func (f *inFlight) timeUnderQuestions(ctx context.Context) error {
	before := f.farm.usage()
	var answers sample
	var answered atomic.Bool
	var asking errgroup.Group
	asking.Go(func() (err error) {
		defer answered.Store(true)
		answers, err = f.question(ctx)
		return err
	})
	slowest, err := f.slowestCached(ctx, func(int) bool { return !answered.Load() })
	if err = errors.Join(err, asking.Wait()); err == nil {
		f.printf("  %d calls of why and logs, 100 a second: %s s; the slowest cached build meanwhile took %.3f s\n  %s\n",
			len(answers), answers, slowest.Seconds(), f.farm.usage().since(before, 0, 0, 0))
	}
	return err
}

// strike causes a fault, and checks that it starts no step: every slot is taken by one that sleeps.
func (f *inFlight) strike(ctx context.Context, name string) error {
	const sampled = 64
	var sample []string
	for chunk := range slices.Chunk(f.ids, max(len(f.ids)/sampled, 1)) {
		sample = append(sample, chunk[0])
	}
	executions, err := f.farm.countExecutions(ctx, func() error {
		undo, err := f.cause(ctx, name)
		if err != nil {
			return err
		}
		defer undo()
		before, start := f.farm.usage(), time.Now()
		cached, err := f.timeCached(ctx)
		if err = errors.Join(err, f.awaitEvaluated(ctx, sample)); err != nil {
			return err
		}
		f.printf("  %s: a cached build took %.3f s; %d sampled builds were evaluated again after %.3f s\n",
			name, cached.Seconds(), len(sample), time.Since(start).Seconds())
		err = f.awaitEvaluated(ctx, f.ids)
		f.printf("  %s\n", f.farm.usage().since(before, 0, 0, f.builds))
		return err
	})
	return errors.Join(err, gateExecutions(executions, 0))
}

func runInFlight(ctx context.Context, b *benchmark) (err error) {
	f := &inFlight{benchmark: b, ids: make([]string, b.builds)}
	if f.base, err = f.newCheckout(); err != nil {
		return err
	}
	if _, err := f.timeCached(ctx); err != nil {
		return err
	}
	before, start, clients := b.farm.usage(), time.Now(), min(b.builds, max(runtime.NumCPU()/2, 1))
	if err := inParallel(ctx, clients, func(i int) error { return f.submit(ctx, i, clients) }); err != nil {
		return err
	}
	submitted := time.Since(start)
	if err := f.awaitEvaluated(ctx, f.ids); err != nil {
		return err
	}
	b.printf("%d builds with %d new steps each: submitted in %.1f s, and all seen evaluated after %.1f s\n  %s\n",
		b.builds, f.newSteps(), submitted.Seconds(), time.Since(start).Seconds(), b.farm.usage().since(before, 0, 0, b.builds))
	slowest, err := f.slowestCached(ctx, func(done int) bool { return done < 5 })
	if err = errors.Join(err, f.timeUnderQuestions(ctx)); err != nil {
		return err
	}
	for _, name := range b.faults {
		if err := f.strike(ctx, name); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	b.printf("in flight: the slowest of 5 cached builds took %.3f s\n", slowest.Seconds())
	if b.farm.startedIn > 0 {
		return nil
	}
	return inParallel(ctx, len(f.ids), func(i int) error {
		_, _, err := b.farm.observer.Run(ctx, "cancel", f.ids[i])
		return err
	})
}
