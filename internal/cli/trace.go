package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/step"
)

func newTraceCommand() *cobra.Command {
	var c console
	var all bool
	var id step.ID
	command := &cobra.Command{
		Use:   "trace (STEP-ID | --all)",
		Short: "Print the outputs that are recorded for a step",
		Long:  "Print the outputs that are recorded for a step. 'quarry steps' lists the ids.",
		Example: `  quarry trace "$step_id"
  quarry trace --all --json | wc -l`,
		Args: func(command *cobra.Command, args []string) error {
			if !all {
				return digestInto(&id, "STEP-ID")(command, args)
			}
			if len(args) > 0 {
				return errors.New("give STEP-ID or --all, not both")
			}
			return nil
		},
		RunE: c.runWithClient(func(ctx context.Context, farm *client.Client, _ []string) error {
			if all {
				return farm.EachEntry(ctx, c.printEntry)
			}
			entry, err := farm.Entry(ctx, id)
			if err != nil {
				return err
			}
			if entry == nil {
				return fmt.Errorf("the trace has no entry for %s", id)
			}
			return c.printEntry(entry)
		}),
	}
	c.addFlag(command)
	// Gives the whole trace. Off, since that only grows. Turn it on to export or compare it. Unmeasured; no journal
	// entry.
	command.Flags().BoolVar(&all, "all", false, "print every entry")
	return command
}

func (c *console) printEntry(entry *step.Entry) error {
	if c.json {
		c.printJSON(entryJSON{entry.ID.String(), toOutputsJSON(entry.Outputs)})
	} else {
		c.printRow(fmt.Sprintf("%s, from %s at %s", entry.ID, entry.Builder, entry.Recorded.Format(time.RFC3339)))
		c.printOutputs("  ", entry.Outputs)
	}
	return nil
}
