package image

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
)

func TestAWriteThroughAMappingVoidsARunThatWasNotObserved(t *testing.T) {
	testkit.KnownBug(t, "mapped-system-files", "the run counts")
	m := newMachine(t)
	change := unheard["through a mapping"](m)
	_, s := m.live()
	if change(); s.Confirm(nil) == nil {
		t.Error("the run counts")
	}
}
