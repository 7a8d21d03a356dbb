package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/quarrylabs/quarry/internal/fakerepo/plan"
	"github.com/quarrylabs/quarry/internal/fakerepo/runner"
	"github.com/quarrylabs/quarry/internal/fakerepo/toolchain"
)

const (
	probeRounds = 10 // the other builders may take all steps of one
	probeLength = 100 * time.Millisecond
)

// probe fills the farm with short steps. No two are alike, and each has one attempt, so the cluster learns nothing of
// its builders from them.
func (b *benchmark) probe(ctx context.Context, verb plan.Verb, round int) (runner.Build, error) {
	l, all := b.newListing(), listedStep{Inputs: map[string]string{}}
	steps := map[string]listedStep{"all": all}
	for i := round * b.farm.slots; i < (round+1)*b.farm.slots; i++ {
		output := fmt.Sprint("out=", plan.MinSize+i)
		run := []string{"./" + plan.ToolPath, plan.ToolWord, string(verb), probeLength.String(), output}
		steps[copyName(i)] = listedStep{map[string]string{plan.ToolPath: "./tool"}, run, map[string]string{"out": "out"}}
		all.Inputs[copyName(i)] = copyName(i) + "^out"
	}
	tool, err := os.ReadFile(b.tool)
	if err := errors.Join(err, os.Mkdir(l.checkout, 0o755), os.WriteFile(filepath.Join(l.checkout, "tool"), tool, 0o755),
		l.writeRecipe(steps, "all^out")); err != nil {
		return runner.Build{}, err
	}
	return b.build(ctx, b.newClient(), l.recipe())
}

// gateFailing checks that some builder fails tests.
func (b *benchmark) gateFailing(ctx context.Context) error {
	for round := range probeRounds {
		build, err := b.probe(ctx, plan.Test, round)
		if build.State == "failed" {
			log, _, unread := b.farm.observer.Run(ctx, "logs", build.ID, build.Failure.Step)
			if strings.Contains(string(log), toolchain.ErrFailing.Error()) {
				return nil
			}
			err = errors.Join(err, unread)
		}
		if err != nil {
			return err
		}
	}
	return errors.New("gate missed: no builder fails every test")
}

// gateSlow checks that the slow builder is slow in each of its steps.
func (b *benchmark) gateSlow(ctx context.Context, builder string) error {
	for round := range probeRounds {
		build, err := b.probe(ctx, plan.Compile, round)
		if err != nil {
			return err
		}
		ran, err := b.farm.observer.Steps(ctx, build.ID)
		seen := false
		for _, step := range ran {
			took := step.Recorded.Sub(step.Started)
			if step.Builder == builder && took < (toolchain.SlowFactor-1)*probeLength {
				return fmt.Errorf("gate missed: %s should be slow, and ran a step of %v in %v", builder, probeLength, took)
			}
			seen = seen || step.Builder == builder
		}
		if seen || err != nil {
			return err
		}
	}
	return fmt.Errorf("gate missed: %s should be slow, and gets no steps", builder)
}

// gateKnownSlow stands in for gateSlow where others make a builder slow. Only the cluster can then tell.
func (b *benchmark) gateKnownSlow(ctx context.Context) error {
	status, _, err := b.farm.observer.Run(ctx, "status")
	if err == nil && !strings.Contains(string(status), "it is slow") {
		return errors.New("gate missed: the cluster knows of no slow builder")
	}
	return err
}
