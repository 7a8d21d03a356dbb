package outputs

import (
	"context"
	"runtime"

	"golang.org/x/sync/semaphore"

	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

// A gate bounds how many of the process's steps may seal more than so many bytes at once.
// Sealing takes several times a file's size in the builder's own memory, which no step's limit covers.
type gate struct {
	bytes int64
	turns *semaphore.Weighted
}

var largeSeals = max(1, runtime.GOMAXPROCS(0)/4)

// A step passes the gates in order. The recipe of 40,000 compiles takes from 8 MiB
// to about 50, if it is indented and each names a dozen headers.
var gates = []gate{
	{16 << 20, semaphore.NewWeighted(int64(largeSeals))},
	{64 << 20, semaphore.NewWeighted(1)},
}

// admitRecipe returns once a recipe file of that size may be read.
func (c *collector) admitRecipe(ctx context.Context, name string, size int64) error {
	if size > recipe.MaxBytes {
		return step.Fail(step.LimitExceeded, "the recipe %q is larger than %d MiB", name, recipe.MaxBytes>>20)
	}
	// A file's text is held while those that it uses are sealed, and links let one file be read under any number of names.
	if c.recipeBytes += size; c.recipeBytes > recipe.MaxBytes {
		return step.Fail(step.LimitExceeded, "with %q, the step's recipe files take more than %d MiB together", name, recipe.MaxBytes>>20)
	}
	for ; c.gatesPassed < len(gates) && c.recipeBytes > gates[c.gatesPassed].bytes; c.gatesPassed++ {
		if err := gates[c.gatesPassed].turns.Acquire(ctx, 1); err != nil {
			return err
		}
	}
	return nil
}

func (c *collector) endTurn() {
	for _, passed := range gates[:c.gatesPassed] {
		passed.turns.Release(1)
	}
}
