package e2e_test

import (
	"fmt"
	"testing"
)

func TestLeaderWhoseLargePacketsAreLostGivesWay(t *testing.T) {
	c, network, w := onNetwork(t)
	network.Narrow(c.Leader(t).Name, c.Names("scheduler")...)
	r := recipe{Outputs: names{}}
	w.Write("file", w.Salt)
	for i := range 1000 {
		r.Outputs[fmt.Sprint(i)] = "./file"
	}
	equal(t, "outputs", len(w.Build(w.WriteRecipe("build.json", r)).Outputs), len(r.Outputs))
}
