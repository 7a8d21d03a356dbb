package cli

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/safe"
	"github.com/quarrylabs/quarry/internal/wire"
)

type logJSON struct {
	Text string `json:"text"`
}

func newLogsCommand() *cobra.Command {
	var c console
	var follow, raw bool
	var attempt uint32
	command := &cobra.Command{
		Use:   "logs ID STEP",
		Short: "Print what a step has printed, while it runs or afterwards",
		Long: `Print a step's standard output and error, while it runs or afterwards.

STEP is a name, or an id from 'quarry steps'.`,
		Example: `  quarry logs "$id" test/unit -f
  quarry logs "$id" test/unit --raw > unit.log`,
		Args: buildAndStep,
		RunE: c.runWithClient(func(ctx context.Context, farm *client.Client, args []string) error {
			printed := &safe.Stream{Emit: func(text string) error {
				switch {
				case c.json:
					c.printJSON(logJSON{text})
				case raw:
					_, _ = c.out.WriteString(text) // c.out keeps the error
				default:
					_, _ = c.out.WriteString(safe.Plain(text))
				}
				return c.flush()
			}}
			show := func(piece *wire.LogPiece) error {
				if note := piece.GetNote(); len(note) > 0 {
					c.notef("quarry: %s", note)
				}
				_, err := printed.Write(piece.GetData())
				return err
			}
			if attempt > 0 {
				return cmp.Or(farm.LogOfAttempt(ctx, args[0], args[1], attempt, show), printed.Close())
			}
			return cmp.Or(farm.Log(ctx, args[0], args[1], follow, show), printed.Close())
		}),
	}
	c.addFlag(command)
	// Shows a log as it grows. Off, since the command then lasts as long as the step. Turn it on to watch a long step.
	// The gain is unmeasured; see journal/insight.md.
	command.Flags().BoolVarP(&follow, "follow", "f", false, "wait for the step to start, and go on until it ends")
	// Keeps every byte. Off, since a step's control characters would act on the terminal. Turn it on to save a log, or
	// to see a trusted step's colours. Unmeasured; no journal entry.
	command.Flags().BoolVar(&raw, "raw", false, "print the bytes as they are, with colours and control characters")
	command.Flags().Uint32Var(&attempt, "attempt", 0, "print the log of attempt `N`, from 1, in place of the last")
	command.MarkFlagsMutuallyExclusive("attempt", "follow")
	command.MarkFlagsMutuallyExclusive("raw", "json")
	return command
}
