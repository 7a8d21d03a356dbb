package cli

import (
	"context"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

func newStepsCommand() *cobra.Command {
	var c console
	command := &cobra.Command{
		Use:   "steps ID",
		Short: "List the steps of a finished build, and which of them ran",
		Example: `  quarry steps "$id"
  quarry steps "$id" --json | jq -r 'select(.how == "ran").name'`,
		Args: buildID,
		RunE: c.runWithClient(func(ctx context.Context, farm *client.Client, args []string) error {
			steps, err := stepsOfAllParts(ctx, farm, args[0])
			if err != nil {
				return err
			}
			if c.json {
				lost, err := farm.LostBlobs(ctx, steps)
				reports, unread := farm.PeekAtReports(ctx, steps)
				if ctx.Err() != nil {
					return context.Cause(ctx)
				} else if err != nil || slices.ContainsFunc(steps, func(s client.Step) bool { return s.Unproved }) {
					c.notef("quarry: the cache has not said which logs and outputs it still has, so some that are listed may be gone")
				}
				if unread != nil {
					c.notef("quarry: the cache has not given all reports in time: ask again for those that are unavailable")
				}
				for _, s := range steps {
					line := toStepJSON(s, lost, reports)
					if unread != nil {
						line.ReportsLost, line.ReportsUnavailable = false, line.ReportsLost
					}
					c.printJSON(line)
				}
				return nil
			}
			var names step.Namesakes
			for _, s := range steps {
				names.Add(s.Route, s.Name)
			}
			c.printRow("HOW", "TOOK", "BUILDER", "ID", "STEP")
			for _, s := range steps {
				took, builder := "-", "-"
				if s.Entry != nil {
					took, builder = s.Entry.Recorded.Sub(s.Entry.Started).Round(time.Millisecond).String(), s.Entry.Builder
				}
				if s.MaybeUnreached {
					s.How += "?"
				}
				if s.Flaky() {
					s.How += ", flaky"
				}
				c.printRow(s.How, took, builder, s.ID.String(), names.Shown(s.Route, s.Name))
			}
			return nil
		}),
	}
	c.addFlag(command)
	return command
}

// partsOf returns the builds of the command that submitted one, if that may submit several.
func partsOf(ctx context.Context, farm *client.Client, id string) ([]string, error) {
	page, err := farm.Builds(ctx, &wire.BuildsRequest{Id: id})
	if err != nil || len(page.GetBuilds()) == 0 {
		return nil, err
	}
	return page.GetBuilds()[0].GetParts(), nil
}

// stepsOfAllParts lists a step that several builds of one command had as the last one did, or the one that ran it.
func stepsOfAllParts(ctx context.Context, farm *client.Client, id string) (steps []client.Step, _ error) {
	parts, err := partsOf(ctx, farm, id)
	if err != nil {
		return nil, err
	} else if len(parts) < 2 {
		return farm.Steps(ctx, id)
	}
	places := map[string]int{}
	for _, part := range parts {
		more, err := farm.Steps(ctx, part)
		if err != nil {
			return nil, err
		}
		for _, s := range more {
			name := step.FullName(s.Route, s.Name)
			if at, met := places[name]; !met {
				places[name], steps = len(steps), append(steps, s)
			} else if s.ID != steps[at].ID || steps[at].Entry == nil {
				steps[at] = s
			}
		}
	}
	return steps, nil
}
