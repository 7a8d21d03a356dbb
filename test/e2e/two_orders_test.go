package e2e_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/wire"
	"github.com/quarrylabs/quarry/test/harness"
)

func TestAnOrderThatALaterOneHasReplacedEndsAndSaysSo(t *testing.T) {
	c, w := onOwn(t, small("--builders=3")...)
	config, err := cluster.LoadClientConfig(c.Config())
	harness.Check(t, err)
	farm, err := client.Connect(config)
	harness.Check(t, err)
	defer farm.Close()
	overtake := func(earlier *wire.ChangeRequest, later ...string) {
		t.Helper()
		var once sync.Once
		_, err := farm.Change(t.Context(), earlier, func(string) { once.Do(func() { w.Quarry(later...).Expect(t, 0) }) })
		contains(t, "the earlier command's error", fmt.Sprint(err), "a later command")
	}

	overtake(&wire.ChangeRequest{Action: wire.ChangeRequest_ACTION_SET_CELLS, Cells: 64}, "cluster", "cells", "1")
	status := w.Status()
	for _, name := range c.Names("builder") {
		equal(t, "the cell of "+name, status.Node(name).Cell, 1)
	}

	zones := map[string]string{"cache-1": "east"}
	overtake(&wire.ChangeRequest{Action: wire.ChangeRequest_ACTION_SET_ZONES, Zones: zones},
		"cluster", "set-zone", "--dir", c.Dir, "west", "cache-1")
	equal(t, "the zone", w.Status().Node("cache-1").Zone, "west")
	w.Build(w.WriteRecipe("build.json", only(shell(random, nil))))
}
