package bazel

import (
	"fmt"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestJobsThatShareADirectoryGetTheirBazelrcAtOnce(t *testing.T) {
	t.Parallel()
	w := harness.Up(t, "--schedulers=1", "--caches=1", "--builders=0", "--gateways=1").Workspace(t)
	for round := range 10 {
		var jobs []*harness.Process
		for range 12 {
			jobs = append(jobs, w.Start("bazelrc", "--dir", fmt.Sprint(round)))
		}
		for _, job := range jobs {
			job.Wait().Expect(t, 0)
		}
	}
}
