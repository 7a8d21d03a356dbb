package e2e_test

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/test/harness"
)

func TestQuestionsWaitAMinuteForTheLeadersCache(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--schedulers=1", "--caches=1", "--builders=1")
	w := c.Workspace(t)
	id := w.Build(w.WriteRecipe("build.json", only(shell("echo printed; touch out", nil)))).ID
	cache, leader := c.Role("cache")[0], c.Leader(t)
	cache.Kill(t)
	leader.Kill(t)
	leader.Restart(t) // it has yet to read the recipe
	c.Leader(t)
	began := time.Now()
	logs := w.Start("logs", id, "only")
	w.Quarry("steps", id).Expect(t, 69, "no cache node answers")
	if took := time.Since(began); took < client.Patience {
		t.Errorf("steps gave up after %v", took)
	}
	logs.Wait().Expect(t, 69, "no cache node answers")
	cache.Restart(t)
	equal(t, "the steps", len(w.Steps(id)), 1)
}
