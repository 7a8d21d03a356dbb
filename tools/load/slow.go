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
	"github.com/quarrylabs/quarry/internal/fakerepo/toolchain"
)

// gateSlow fills the farm with short steps, and checks that the slow builder is slow in each of its own.
// No two are alike, so the cluster learns nothing of it.
func (b *benchmark) gateSlow(ctx context.Context, builder string) error {
	const rounds, length = 10, 100 * time.Millisecond
	for round := range rounds { // the others may take all
		l, all := b.newListing(), listedStep{Inputs: map[string]string{}}
		steps := map[string]listedStep{"all": all}
		for i := round * b.farm.slots; i < (round+1)*b.farm.slots; i++ {
			run := []string{"./" + plan.ToolPath, plan.ToolWord, "compile", length.String(), fmt.Sprint("out=", plan.MinSize+i)}
			steps[copyName(i)] = listedStep{map[string]string{plan.ToolPath: "./tool"}, run, map[string]string{"out": "out"}}
			all.Inputs[copyName(i)] = copyName(i) + "^out"
		}
		tool, err := os.ReadFile(b.tool)
		if err := errors.Join(err, os.Mkdir(l.checkout, 0o755), os.WriteFile(filepath.Join(l.checkout, "tool"), tool, 0o755),
			l.writeRecipe(steps, "all^out")); err != nil {
			return err
		}
		build, err := b.build(ctx, b.newClient(), l.recipe())
		if err != nil {
			return err
		}
		ran, err := b.farm.observer.Steps(ctx, build.ID)
		seen := false
		for _, step := range ran {
			if took := step.Recorded.Sub(step.Started); step.Builder == builder && took < (toolchain.SlowFactor-1)*length {
				return fmt.Errorf("gate missed: %s should be slow, and ran a step of %v in %v", builder, length, took)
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
