package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
)

// runHeaders lists every header of every step, as a recipe made from a compiler's dependency files does.
func runHeaders(ctx context.Context, b *benchmark) error {
	const headers, listed = 5000, 210
	header := func(i int) string { return fmt.Sprintf("include/h%d/%d.h", i/50, i) }
	l := b.newListing()
	for i := range headers {
		file := filepath.Join(l.checkout, header(i))
		if err := errors.Join(os.MkdirAll(filepath.Dir(file), 0o755), os.WriteFile(file, []byte(header(i)), 0o644)); err != nil {
			return err
		}
	}
	random := rand.New(rand.NewPCG(b.settings.Seed, 5))
	steps := map[string]listedStep{"all": {Inputs: map[string]string{}}}
	for i := range b.steps {
		source, err := l.writeSource(i)
		if err != nil {
			return err
		}
		step := copyStep(i, source)
		for len(step.Inputs) <= listed { // most steps share the first headers
			name := header(int(random.Float64() * random.Float64() * random.Float64() * headers))
			step.Inputs[name] = "./" + name
		}
		steps[copyName(i)], steps["all"].Inputs[copyName(i)] = step, copyName(i)+"^out"
	}
	if err := l.writeRecipe(steps, "all^out"); err != nil {
		return err
	}
	return l.timeColdAndCached(ctx, "headers")
}

// runFlat has each step add a file of its own to one directory that holds a file for every step.
func runFlat(ctx context.Context, b *benchmark) error {
	l := b.newListing()
	shared := listedStep{Inputs: map[string]string{}}
	steps := map[string]listedStep{"shared": shared, "all": {Inputs: map[string]string{}}}
	for i := range b.steps {
		source, err := l.writeSource(i)
		if err != nil {
			return err
		}
		shared.Inputs[path.Base(source)] = source
		step := copyStep(i, source)
		step.Inputs["."] = "shared^out"
		steps[copyName(i)], steps["all"].Inputs[copyName(i)] = step, copyName(i)+"^out"
	}
	if err := l.writeRecipe(steps, "all^out"); err != nil {
		return err
	}
	return l.timeColdAndCached(ctx, "flat")
}

func (l *listing) timeColdAndCached(ctx context.Context, name string) error {
	if _, err := l.time(ctx, "cold", l.newClient(), l.steps); err != nil {
		return err
	}
	elapsed, err := l.time(ctx, "a new client, no change", l.newClient(), 0)
	if err == nil {
		l.printf("%s: nothing to run in %.3f s\n", name, elapsed.Seconds())
	}
	return err
}
