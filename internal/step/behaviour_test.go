package step_test

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

func TestAStepWithItsOwnRootIgnoresTheSystemButNotTheBehaviour(t *testing.T) {
	command := (&step.Command{Run: []string{"cc"}, Workspace: &step.Workspace{
		Mounts: []step.Place{{Name: "p", Path: "/p"}}, Dir: "/p", Portable: true, Root: "root",
	}}).Encode()
	families := func(image content.Digest) [2]content.Digest {
		exact, portable := step.Families(command, image)
		return [2]content.Digest{exact, portable}
	}
	old := content.Sum([]byte("one"))
	image := step.StampImage(old)
	later := image
	later[len(later)-1]++
	if families(image) != families(step.StampImage(content.Sum([]byte("other")))) {
		t.Error("the system directories changed the families")
	}
	if families(old) != families(content.Digest{}) {
		t.Error("a build from before the stamp has lost its families")
	}
	for _, other := range []content.Digest{old, later} {
		if is, was := families(image), families(other); is[0] == was[0] || is[1] == was[1] {
			t.Errorf("versions %d and %d share a family", step.BehaviourOf(image), step.BehaviourOf(other))
		}
	}
}

func TestAStepWithItsOwnRootHeedsTheBuildersLimits(t *testing.T) {
	command := (&step.Command{Run: []string{"cc"}, Workspace: &step.Workspace{Dir: "/build", Root: "root"}}).Encode()
	family := func(version byte, system, limits string) content.Digest {
		image := step.StampLimits(step.StampImage(content.Sum([]byte(system))), limits)
		image[len(image)-1] = version
		exact, _ := step.Families(command, image)
		return exact
	}
	if low := family(3, "one", "low"); low == family(3, "one", "high") || low != family(3, "other", "low") {
		t.Error("the family does not follow the limits alone")
	}
	if family(2, "one", "low") != family(2, "one", "high") {
		t.Error("a build of version 2 has lost its families")
	}
}
