package sandbox

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
)

func init() {
	calls["recall"] = func() {
		const many = 10_000 // more than the first answer has room for
		for i := range many {
			_, _ = os.Stat(fmt.Sprint("absent-", i))
		}
		accesses, known := tracer.Recall()
		fmt.Println(known, slices.Contains(accesses, glanced(tracer.AtStatus, fmt.Sprint("/p/absent-", many-1), true)))
	}
	calls["recall in doubt"] = func() {
		calls["in root"]()
		calls["recall"]()
	}
}

func TestAStepRecallsItsLooksOnlyIfAllAreKnown(t *testing.T) {
	f := start(t, Config{})
	for name, want := range map[string]string{"recall": "true true", "recall in doubt": "false false"} {
		if _, got := f.observe(f.calling(t, name)); got != want {
			t.Errorf("%s: got %q, want %q", name, got, want)
		}
	}
	f.expect(f.calling(t, "recall"), "false false")
}
