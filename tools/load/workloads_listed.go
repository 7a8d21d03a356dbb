package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/fakerepo/oracle"
	"github.com/quarrylabs/quarry/internal/fakerepo/runner"
)

// listing is a checkout whose recipe lists its steps. Each copies one small file with cp, so its output
// is known without an oracle.
type listing struct {
	*benchmark
	checkout string
	want     map[string]map[string]string // digests by step and output
	edits    int
}

type listedStep struct {
	Inputs  map[string]string `json:"inputs"`
	Run     []string          `json:"run,omitempty"`
	Outputs map[string]string `json:"outputs,omitempty"`
}

func copyName(i int) string { return fmt.Sprintf("d%d/copy%d", i/100, i) }

func sourceName(i int) string { return "./" + copyName(i) + ".txt" }

func copyStep(i int, from string) listedStep {
	in := fmt.Sprint("in", i)
	return listedStep{map[string]string{in: from}, []string{"cp", in, "out"}, map[string]string{"out": "out"}}
}

func (b *benchmark) newListing() *listing {
	return &listing{benchmark: b, checkout: b.newPath("checkout"), want: map[string]map[string]string{}}
}

func (l *listing) recipe() string { return filepath.Join(l.checkout, "build.json") }

// writeSource gives step i's source new bytes, and returns the reference to it.
func (l *listing) writeSource(i int) (string, error) {
	l.edits++
	data := fmt.Appendf(nil, "seed %d, file %d, edit %d\n", l.settings.Seed, i, l.edits)
	l.want[copyName(i)] = map[string]string{"out": oracle.Digest(data)}
	source := sourceName(i)
	path := filepath.Join(l.checkout, source)
	return source, errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, data, 0o644))
}

func (l *listing) writeRecipe(steps map[string]listedStep, output string) error {
	data, err := json.Marshal(struct {
		Steps   map[string]listedStep `json:"steps"`
		Outputs map[string]string     `json:"outputs"`
	}{steps, map[string]string{"out": output}})
	if err == nil && l.ninja != "" {
		err = l.writeManifest(steps)
	}
	if err != nil {
		return err
	}
	return os.WriteFile(l.recipe(), data, 0o644)
}

// newWideListing lists independent steps, and one without a process that gathers their outputs.
func (b *benchmark) newWideListing() (*listing, error) {
	l := b.newListing()
	all := listedStep{Inputs: map[string]string{}}
	steps := map[string]listedStep{"all": all}
	for i := range b.steps {
		source, err := l.writeSource(i)
		if err != nil {
			return nil, err
		}
		steps[copyName(i)] = copyStep(i, source)
		all.Inputs[copyName(i)] = copyName(i) + "^out"
	}
	return l, l.writeRecipe(steps, "all^out")
}

// time builds the listing, checks that so many steps ran and that every output is right, and prints a line.
func (l *listing) time(ctx context.Context, label string, client runner.Client, needed int) (time.Duration, error) {
	var build runner.Build
	// A child's peak memory starts at its parent's, which has just written the recipe.
	debug.FreeOSMemory()
	if err := os.WriteFile("/proc/self/clear_refs", []byte("5"), 0); err != nil {
		return 0, err
	}
	before := l.farm.usage()
	executions, err := l.farm.countExecutions(ctx, func() (err error) {
		build, err = l.build(ctx, client, l.recipe())
		return err
	})
	used := l.farm.usage().since(before, build.CPU, executions, 1)
	if err == nil {
		err = errors.Join(gateExecutions(executions, needed), l.gateSteps(ctx, build.ID, l.want))
	}
	if err != nil {
		return 0, fmt.Errorf("%s: %w", label, err)
	}
	elapsed := build.End.Sub(build.Start)
	l.printf("%s: ran %d of %d steps in %.3f s, by phase %v\n  %s; peak client memory %d MiB\n",
		label, executions, l.steps, elapsed.Seconds(), build.Phases, used, build.Memory>>20)
	if l.ninja != "" {
		err = l.timeNinja(ctx, label)
	}
	return elapsed, err
}

func runTrivial(ctx context.Context, b *benchmark) error {
	l, err := b.newWideListing()
	if err != nil {
		return err
	}
	elapsed, err := l.time(ctx, "cold", b.newClient(), b.steps)
	if err != nil {
		return err
	}
	b.printf("trivial: %.0f steps/s\n", float64(b.steps)/elapsed.Seconds())
	return nil
}

func runChain(ctx context.Context, b *benchmark) error {
	l := b.newListing()
	previous, err := l.writeSource(0)
	if err != nil {
		return err
	}
	steps := map[string]listedStep{}
	for i := range b.steps {
		steps[copyName(i)] = copyStep(i, previous)
		l.want[copyName(i)] = l.want[copyName(0)]
		previous = copyName(i) + "^out"
	}
	if err := l.writeRecipe(steps, previous); err != nil {
		return err
	}
	elapsed, err := l.time(ctx, "cold", b.newClient(), b.steps)
	if err != nil {
		return err
	}
	b.printf("chain: %.2f ms a hop\n", 1000*elapsed.Seconds()/float64(b.steps))
	return nil
}

func runListed(ctx context.Context, b *benchmark) error {
	l, err := b.newWideListing()
	if err != nil {
		return err
	}
	client := b.newClient()
	if _, err := l.time(ctx, "cold", client, b.steps); err != nil {
		return err
	}
	cases := []struct {
		label     string
		newClient bool
		changed   int
		times     []time.Duration
	}{
		{label: "same checkout, no change"},
		{label: "same checkout, one file changed", changed: 1},
		{label: "new client, one file changed", newClient: true, changed: 1},
		{label: "new client, no change", newClient: true},
	}
	const repeats = 3
	for range repeats {
		for i := range cases {
			c := &cases[i]
			if c.changed > 0 {
				if _, err := l.writeSource(l.edits % b.steps); err != nil {
					return err
				}
			}
			if c.newClient {
				moved := b.newPath("checkout")
				if err := os.Rename(l.checkout, moved); err != nil {
					return err
				}
				l.checkout, client = moved, b.newClient()
			}
			elapsed, err := l.time(ctx, c.label, client, c.changed)
			if err != nil {
				return err
			}
			c.times = append(c.times, elapsed)
		}
	}
	for _, c := range cases {
		slices.Sort(c.times)
		b.printf("listed, %s: median %.3f s\n", c.label, c.times[repeats/2].Seconds())
	}
	return nil
}
