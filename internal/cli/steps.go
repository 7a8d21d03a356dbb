package cli

import (
	"context"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/step"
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
			steps, err := farm.StepsOfCommand(ctx, args[0])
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
