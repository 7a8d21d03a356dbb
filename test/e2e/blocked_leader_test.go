package e2e_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestLeaderWhoseLargePacketsAreLostResignsBesideAFollowerThatIsBehind(t *testing.T) {
	c, network, w := onNetwork(t)
	build := func(round int) {
		r := recipe{Outputs: names{}}
		w.Write("file", fmt.Sprint(w.Salt, round))
		for i := range 1000 {
			r.Outputs[fmt.Sprint(i)] = "./file"
		}
		equal(t, "outputs", len(w.Build(w.WriteRecipe("build.json", r)).Outputs), len(r.Outputs))
	}
	leader := c.Leader(t).Name
	followers := slices.DeleteFunc(c.Names("scheduler"), func(name string) bool { return name == leader })
	network.Narrow(leader, followers[0])
	build(1)
	harness.Await(t, "a follower to fall behind", func() bool {
		status := w.Status()
		return !status.Node(followers[0]).Synced || status.Leader != leader
	})
	network.Narrow(leader, followers[1])
	build(2)
}
