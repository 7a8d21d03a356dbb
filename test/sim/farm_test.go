package sim

import (
	"testing"

	"github.com/quarrylabs/quarry/test/model"
)

// mustReach guards against storms that pass because they never draw what they are for.
func mustReach(t *testing.T, tally map[string]int, events ...string) {
	t.Helper()
	for _, event := range events {
		if tally[event] == 0 && tally["runs"] >= 5 {
			t.Errorf("%d runs had no %s", tally["runs"], event)
		}
	}
}

func TestStormsOfShares(t *testing.T) {
	mustReach(t, runStorms(t, *seedCount/6, shareStorm), tallyContested, tallyPreemptions)
}

func TestStormsOfStops(t *testing.T) {
	mustReach(t, runStorms(t, *seedCount/12, stopStorm), tallySecondStops)
}

func TestStormsOfAFullFarm(t *testing.T) {
	mustReach(t, runStorms(t, *seedCount/3, farmStorm), tallyBackups, tallyNotices, tallyDrained, tallyOutOfMemory)
}

func TestStormsOfSpotBuilders(t *testing.T) {
	mustReach(t, runStorms(t, *seedCount/12, spotStorm), tallyNotices)
}

func TestStormsOfAnUpgrade(t *testing.T) {
	mustReach(t, runStorms(t, *seedCount/2, func(c *cluster) {
		if c.Chance(4) {
			c.workload.project = model.NewProject(c.Random, false)
		}
		upgradeStorm(c)
	}), tallyCanaries, tallyRestarts)
}

func TestStormsOfSpeculation(t *testing.T) {
	mustReach(t, runStorms(t, *seedCount/4, speculationStorm), tallyGuesses)
}
