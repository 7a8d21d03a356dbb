package e2e_test

import (
	"fmt"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestALackOfSlotsRefusesNoCachedBuild(t *testing.T) {
	_, w := onOwn(t, "--schedulers=1", "--caches=1", "--builders=1", "--slots=1")
	cached, users := w.WriteRecipe("cached.json", several(3, "true")), 0
	w.Build(cached)
	for range 3 {
		harness.Await(t, "a refusal", func() bool {
			users++
			user := fmt.Sprint("user", users)
			file := w.WriteRecipe("new.json", several(1, "sleep 1; : "+user))
			return w.Quarry("build", file, "--detach", "--no-retry", "--user", user).Code == 75
		})
		w.Build(cached, "--no-retry", "--user=light")
	}
}
