package rejoin

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
)

func TestNoNumberOfFencesPassesForAnOverrule(t *testing.T) {
	testkit.KnownBug(t, "restarts-void-tokens", "passes for an overrule")
	term := epochAfter(0, 0)
	for fence := range 10_000 {
		if term = epochAfter(term, 0); Era(term) != 0 {
			t.Fatalf("fence %d passes for an overrule", fence+1)
		}
	}
}
