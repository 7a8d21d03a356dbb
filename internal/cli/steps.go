package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/client"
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
			steps, err := farm.Steps(ctx, args[0])
			if err != nil {
				return err
			}
			if c.json {
				lost, err := farm.LostBlobs(ctx, steps)
				if ctx.Err() != nil {
					return context.Cause(ctx)
				} else if err != nil {
					c.notef("quarry: the cache has not said which logs and outputs it still has, so some that are listed may be gone")
				}
				reports := farm.PeekAtReports(ctx, steps)
				for _, s := range steps {
					c.printJSON(toStepJSON(s, lost, reports))
				}
				return nil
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
				c.printRow(s.How, took, builder, s.ID.String(), s.Name)
			}
			return nil
		}),
	}
	c.addFlag(command)
	return command
}
