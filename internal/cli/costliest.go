package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/insight/timeline"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	shownCosts = 10
	// The leader evaluates a build again for its critical path.
	timelinesAtOnce = 2
)

type costJSON struct {
	Name   string     `json:"name"`
	Route  string     `json:"route,omitzero"`
	Share  float64    `json:"share"`
	Builds int        `json:"builds"`
	Phases phasesJSON `json:"phases_s"`
	Worst  string     `json:"worst_build"`
}

// tallyLast adds up the timelines of the last builds that have succeeded.
func tallyLast(ctx context.Context, farm *client.Client, builds int) (*timeline.Tally, error) {
	var ids []string
	for request := (&wire.BuildsRequest{State: wire.StateSucceeded}); len(ids) < builds; {
		request.Limit = int32(min(builds-len(ids), math.MaxInt32))
		page, err := farm.Builds(ctx, request)
		if err != nil {
			return nil, err
		}
		for _, build := range page.GetBuilds() {
			ids = append(ids, build.GetId())
		}
		if request.Before = page.GetNext(); page.GetNext() == 0 {
			break
		}
	}
	var mu sync.Mutex
	tally := new(timeline.Tally)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(timelinesAtOnce)
	for _, id := range ids {
		group.Go(func() error {
			build, err := farm.Timeline(ctx, id)
			if _, forgotten := errors.AsType[*client.InputError](err); forgotten { // since it was listed
				return nil
			} else if err == nil {
				mu.Lock()
				defer mu.Unlock()
				tally.Add(build)
			}
			return err
		})
	}
	return tally, group.Wait()
}

func (c *console) printCostliest(tally *timeline.Tally) {
	costs := tally.Costliest()
	share := func(cost *timeline.Cost) float64 { return float64(cost.Phases.Total()) / float64(max(tally.Took, 1)) }
	if c.json {
		for _, cost := range costs {
			phases := toPhasesJSON(cost.Phases)
			c.printJSON(costJSON{cost.Name, cost.Route, share(cost), cost.Builds, phases, cost.Worst})
		}
		return
	}
	c.printLine("%s took %s in all, and had %s on their critical paths.",
		count(int64(tally.Builds), "build"), took(tally.Took), count(int64(len(costs)), "step"))
	if len(costs) == 0 {
		return
	}
	var names step.Namesakes
	for _, cost := range costs {
		names.Add(cost.Route, cost.Name)
	}
	c.printRow("SHARE", "BUILDS", "EACH", "RUNNING", "WORST BUILD", "STEP")
	for _, cost := range costs[:min(len(costs), shownCosts)] {
		builds := int64(cost.Builds)
		c.printRow(fmt.Sprintf("%.0f%%", 100*share(cost)), fmt.Sprint(builds), took(cost.Phases.Total()/builds),
			took(cost.Phases[timeline.Run]/builds), cost.Worst, names.Shown(cost.Route, cost.Name))
	}
}
