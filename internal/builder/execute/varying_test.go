package execute

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
)

func TestAResultDoesNotDependOnChance(t *testing.T) {
	testkit.KnownLimit(t, "steps-that-vary", "one step has two results")
	r, command := newRig(t, 1<<30), shell("head -c 16 /dev/urandom >out", "out")
	if first, second := r.text(command), r.text(command); first != second {
		t.Errorf("one step has two results that count: %x and %x", first, second)
	}
}
