package main

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/fakerepo"
	"github.com/quarrylabs/quarry/internal/fakerepo/oracle"
	"github.com/quarrylabs/quarry/internal/fakerepo/plan"
	"github.com/quarrylabs/quarry/internal/fakerepo/runner"
)

// A modelFarm runs a core edit, and a second build that inherits it and edits one more source. It starts each step
// as soon as its inputs are there, but for the delays.
type modelFarm struct {
	*monorepo
	first, heir *job
	listings    map[string][]runner.Step
	longest     string // of the compiles
}

// delays gives what a step of a build loses, before its start and beyond its duration.
type delays func(build, step string) (before, beyond time.Duration)

func newModelFarm() *modelFarm {
	b := &benchmark{shape: shape{steps: 200}, out: new(strings.Builder)}
	b.settings = plan.Settings{TimeScale: 1, ConfigureScale: 0.1}
	f := &modelFarm{monorepo: &monorepo{benchmark: b, repo: b.newRepo(3), epoch: time.Unix(1e9, 0)}}
	var longest time.Duration
	for _, step := range f.repo.Root(f.repo.Modules).Steps {
		if step.Verb == plan.Compile && step.Duration > longest {
			f.longest, longest = step.Name, step.Duration
		}
	}
	return f
}

func (f *modelFarm) play(delay delays) {
	f.oracle, f.listings = oracle.New(f.repo, 0), map[string][]runner.Step{}
	f.oracle.Build(nil, -time.Hour, -time.Hour)
	core := fakerepo.Commit(nil).With(fakerepo.Edit{File: f.repo.First(fakerepo.CoreHeader), Revision: 1})
	f.first = &job{commit: core, start: f.epoch}
	edit := fakerepo.Edit{Revision: 2, File: f.repo.First(fakerepo.Source)}
	f.heir = &job{commit: core.With(edit), start: f.epoch.Add(2 * time.Second)}
	f.played = []*job{f.first, f.heir}
	f.first.build.ID, f.heir.build.ID = "first", "heir"
	for i, forecast := range f.oracle.Round([]oracle.Sighting{f.first.sighting(f.epoch), f.heir.sighting(f.epoch)}) {
		f.played[i].forecast = forecast
	}
	runs := map[string]runner.Step{}
	for _, j := range f.played {
		isNew := map[string]bool{}
		for _, name := range j.forecast.New {
			isNew[name] = true
		}
		run := func(name string, ready time.Time, duration time.Duration) {
			if before, beyond := delay(j.build.ID, name); isNew[name] {
				runs[name] = runner.Step{Name: name, Started: ready.Add(before), Recorded: ready.Add(before + duration + beyond)}
			}
			if step, ran := runs[name]; ran {
				f.listings[j.build.ID] = append(f.listings[j.build.ID], step)
				j.build.End = latestOf(j.build.End, step.Recorded)
			}
		}
		run("configure", j.start, j.forecast.Configure)
		for _, step := range f.repo.Root(f.repo.Modules).Steps {
			ready := runs["configure"].Recorded
			for _, input := range step.Inputs {
				name, _, _ := strings.Cut(input.From, "^")
				ready = latestOf(ready, runs[name].Recorded)
			}
			run(step.Name, ready, step.Duration)
		}
		exit, _ := delay(j.build.ID, "")
		j.build.Start, j.build.End = j.start, j.build.End.Add(exit)
	}
}

func latestOf(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// lossesOf returns a job's losses that are not zero, after checking their sum.
func (f *modelFarm) lossesOf(t *testing.T, j *job) map[string]time.Duration {
	t.Helper()
	list := func(id string) ([]runner.Step, error) { return f.listings[id], nil }
	a, err := f.newTracer(f.played, list).account(t.Context(), j)
	if err != nil {
		t.Fatal(err)
	}
	var sum time.Duration
	losses := map[string]time.Duration{}
	for _, l := range a.losses() {
		if sum += l.time; l.time != 0 {
			losses[l.where] += l.time
		}
	}
	if sum != j.added() {
		t.Errorf("build %s added %v, but its losses come to %v: %v", j.build.ID, j.added(), sum, losses)
	}
	return losses
}

func TestAnHeirIsChargedWithTheDelaysOfWhatItInherits(t *testing.T) {
	f := newModelFarm()
	f.play(func(build, step string) (before, beyond time.Duration) {
		switch build + " " + step {
		case "first configure":
			return 0, 200 * time.Millisecond
		case "first " + f.longest:
			return 700 * time.Millisecond, 0
		case "heir configure": // which holds nothing up
			return 400 * time.Millisecond, 0
		case "heir ":
			return 30 * time.Millisecond, 0
		}
		return 0, 0
	})
	want := "map[inherited compile, before its start:700ms inherited configure, beyond its duration:200ms " +
		"the build's end, and the client's exit:30ms]"
	if got := fmt.Sprint(f.lossesOf(t, f.heir)); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestAStepThatStartsLateIsChargedOnlyBeyondItsSlack(t *testing.T) {
	f := newModelFarm()
	paced := f.repo.Modules[0].Dir + "/unit01.c.o"
	f.play(func(build, step string) (before, beyond time.Duration) {
		return map[string]time.Duration{"configure": time.Second, paced: time.Minute}[step], 0
	})
	losses := f.lossesOf(t, f.first)
	if late := losses["compile, before its start"]; len(losses) != 2 || late <= 0 || late >= time.Minute ||
		losses["configure, before its start"] != time.Second {
		t.Errorf("got %v", losses)
	}
}

func TestHopsAddUpToTheAddedWait(t *testing.T) {
	f := newModelFarm()
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		draw := func() time.Duration { return time.Duration(plan.LogNormal(random.Uint64(), 2e7, 2)) }
		f.play(func(_, _ string) (before, beyond time.Duration) { return draw(), draw() })
		for _, j := range f.played {
			for where, lost := range f.lossesOf(t, j) {
				if lost < 0 || where == "unexplained" {
					t.Errorf("with seed %d, build %s has %v at %q", seed, j.build.ID, lost, where)
				}
			}
		}
	}
}
