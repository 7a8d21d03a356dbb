package predict

import (
	"errors"
	"os"
	"testing"
	"time"
)

func TestOnlyAbandonedTrialsAreSwept(t *testing.T) {
	parent, old := t.TempDir()+"/", time.Now().Add(-2*abandonedAfter)
	for name, changed := range map[string]time.Time{
		"quarry-trial1": old, "quarry-trial2": time.Now(), "quarry-trial-notes": old, "3": old,
	} {
		if err := errors.Join(os.MkdirAll(parent+name+"/x", 0o700), os.Chtimes(parent+name, old, changed)); err != nil {
			t.Fatal(err)
		}
		sweepTrials(parent)
		if _, err := os.Stat(parent + name); (err != nil) != (name == "quarry-trial1") {
			t.Errorf("%s: %v", name, err)
		}
	}
}
