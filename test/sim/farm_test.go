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
	mustReach(t, runStorms(t, seedsOver(6), shareStorm), tallyContested, tallyPreemptions)
}

func TestStormsOfStops(t *testing.T) {
	mustReach(t, runStorms(t, seedsOver(12), stopStorm), tallySecondStops)
}

func TestStormsOfAFullFarm(t *testing.T) {
	mustReach(t, runStorms(t, seedsOver(3), farmStorm), tallyBackups, tallyNotices, tallyDrained, tallyOutOfMemory)
}

func TestStormsOfSpotBuilders(t *testing.T) {
	mustReach(t, runStorms(t, seedsOver(12), spotStorm), tallyNotices)
}

func TestStormsOfAnUpgrade(t *testing.T) {
	mustReach(t, runStorms(t, seedsOver(2), anyUpgradeStorm), tallyCanaries, tallyRestarts)
}

func anyUpgradeStorm(c *cluster) {
	if c.Chance(4) {
		c.workload.project = model.NewProject(c.Random, false)
	}
	upgradeStorm(c)
}

// With this seed, a check finds a difference, starts again on a new image, and fails for the old image's step.
func TestStormInWhichACheckKeepsItsDifferenceOnANewImage(t *testing.T) {
	if err := simulate(45003470, transcript(), anyUpgradeStorm); err != nil {
		t.Error(err)
	}
}

func TestStormsOfSpeculation(t *testing.T) {
	mustReach(t, runStorms(t, seedsOver(4), speculationStorm), tallyGuesses)
}

func TestStormsOfOverflowingBuilds(t *testing.T) {
	mustReach(t, runStorms(t, seedsOver(4), overflowStorm), tallyOverflows, tallyPreemptions, tallyStarved)
}
