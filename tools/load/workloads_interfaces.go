package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/fakerepo/oracle"
	"github.com/quarrylabs/quarry/internal/fakerepo/runner"
)

// A trial is one command to time.
type trial struct {
	label string
	args  []string
	lines int // the least that it must print
}

// runInterfaces times what the other workloads do not. Run it at several --steps and --builders to see how costs grow.
func runInterfaces(ctx context.Context, b *benchmark) error {
	if b.farm.startedIn > 0 {
		b.printf("up: ready in %.3f s\n", b.farm.startedIn.Seconds())
	}
	one, client := b.newListing(), b.newClient()
	source, err := one.writeSource(-1)
	if err != nil {
		return err
	}
	if err := one.writeRecipe(map[string]listedStep{"copy": copyStep(0, source)}, "copy^out"); err != nil {
		return err
	}
	wide, err := b.newWideListing()
	if err != nil {
		return err
	}
	built, err := b.build(ctx, client, wide.recipe())
	if err != nil {
		return err
	}
	out := b.newPath("out")
	for _, t := range []trial{
		{"status", []string{"status"}, 1},
		{"one step", []string{"build", one.recipe()}, 1},
		{"one step, --local", []string{"build", "--local", one.recipe()}, 1},
		{fmt.Sprintf("steps, of %d", b.steps), []string{"steps", built.ID}, b.steps},
		{"trace --all", []string{"trace", "--all"}, b.steps},
		{fmt.Sprintf("-o, of %d files", b.steps), []string{"wait", built.ID, "-o", out}, 1},
	} {
		if err := b.try(ctx, client, t); err != nil {
			return err
		}
	}
	if err := wide.gateFiles(filepath.Join(out, "out")); err != nil {
		return err
	}
	const copies = 10
	if err := wide.repeatSteps(copies); err != nil {
		return err
	}
	return b.try(ctx, client, trial{fmt.Sprintf("a recipe of %d steps, all cached", copies*b.steps), []string{"build", wide.recipe()}, 1})
}

// try runs a command several times, and prints the first time and the median of the others.
func (b *benchmark) try(ctx context.Context, client runner.Client, t trial) error {
	ctx, cancel := context.WithTimeout(ctx, b.timeout)
	defer cancel()
	const repeats = 3
	var waits, cpus []float64
	for range 1 + repeats {
		start := time.Now()
		out, cost, err := client.Run(ctx, t.args...)
		waits, cpus = append(waits, time.Since(start).Seconds()), append(cpus, cost.CPU.Seconds())
		if err != nil {
			return fmt.Errorf("%s: %w", t.label, err)
		}
		if lines := bytes.Count(out, []byte("\n")); lines < t.lines {
			return fmt.Errorf("gate missed: %s printed %d lines, not %d", t.label, lines, t.lines)
		}
	}
	median := func(values []float64) float64 { return sample(slices.Sorted(slices.Values(values))).percentile(50) }
	b.printf("%s: first %.3f s, then %.3f s with %.3f s of CPU\n", t.label, waits[0], median(waits[1:]), median(cpus[1:]))
	return nil
}

// gateFiles checks the files that -o wrote of a wide listing.
func (l *listing) gateFiles(dir string) error {
	for name, want := range l.want {
		if data, err := os.ReadFile(filepath.Join(dir, name)); err != nil {
			return err
		} else if oracle.Digest(data) != want["out"] {
			return fmt.Errorf("gate missed: -o wrote other bytes to %s", name)
		}
	}
	return nil
}

// repeatSteps lists each step of a wide listing under several names, so that the recipe grows and nothing is new.
func (l *listing) repeatSteps(copies int) error {
	all := listedStep{Inputs: map[string]string{}}
	steps := map[string]listedStep{"all": all}
	for i := range copies * l.steps {
		steps[copyName(i)] = copyStep(i%l.steps, sourceName(i%l.steps))
		all.Inputs[copyName(i)] = copyName(i) + "^out"
	}
	return l.writeRecipe(steps, "all^out")
}
