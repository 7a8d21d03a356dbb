package cli

import (
	"context"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/step"
)

func newConflictsCommand() *cobra.Command {
	var c console
	command := &cobra.Command{
		Use:   "conflicts",
		Short: "List the results that differed from the trace, and were rejected",
		Example: `  quarry build build.json --check
  quarry conflicts`,
		Args: exactly(),
		RunE: c.runWithClient(func(ctx context.Context, farm *client.Client, _ []string) error {
			conflicts, err := farm.Conflicts(ctx)
			if err != nil {
				return err
			}
			for _, conflict := range conflicts {
				if c.json {
					c.printJSON(conflictJSON{
						conflict.ID.String(), toOutputsJSON(conflict.Recorded), toOutputsJSON(conflict.Rejected), conflict.RecordedBuilder, conflict.Builder,
						conflict.Step, conflict.Build, conflict.RejectedAt.UTC(),
					})
					continue
				}
				c.printRow(conflict.ID.String() + ", recorded from " + conflict.RecordedBuilder + ", rejected from " + conflict.Builder)
				if origin := describeOrigin(conflict); origin != "" {
					c.printRow("  " + origin)
				}
				c.printOutputs("  recorded ", conflict.Recorded)
				c.printOutputs("  rejected ", conflict.Rejected)
			}
			if len(conflicts) == 0 && !c.json {
				c.notef("No result has been rejected.")
			}
			return nil
		}),
	}
	c.addFlag(command)
	return command
}

// describeOrigin gives what is known of the run whose result was rejected.
func describeOrigin(conflict step.Conflict) string {
	var known []string
	if conflict.Step != "" {
		known = append(known, "step "+conflict.Step)
	}
	if conflict.Build != "" {
		known = append(known, "in build "+conflict.Build)
	}
	if !conflict.RejectedAt.IsZero() {
		known = append(known, "at "+conflict.RejectedAt.Format(time.DateTime))
	}
	return strings.Join(known, " ")
}
