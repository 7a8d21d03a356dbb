package evaluator_test

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestOnlyAFinishedBuildKeepsTheImageOfAnotherBehaviour(t *testing.T) {
	old := content.Sum([]byte("system"))
	current := step.StampImage(old)
	record := &wire.Build{Images: []*wire.PlatformImage{{Platform: "current", Image: current[:]}, {Platform: "old", Image: old[:]}}}
	if images := evaluator.RequestOf(record).Images; len(images) != 1 || images["current"] != current {
		t.Errorf("an unfinished build has %v", images)
	}
	last := current
	last[len(last)-1] = step.LastBehaviour
	upgrading := &wire.Build{Images: []*wire.PlatformImage{{Platform: "last", Image: last[:]}}}
	if images := evaluator.RequestOf(upgrading).Images; images["last"] != last {
		t.Errorf("a build on builders that are yet to be upgraded has %v", images)
	}
	record.Result = &wire.BuildResult{}
	if images := evaluator.RequestOf(record).Images; images["old"] != old || images["current"] != current {
		t.Errorf("a finished build has %v", images)
	}
}
