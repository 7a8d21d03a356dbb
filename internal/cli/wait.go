package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/client"
)

func newWaitCommand() *cobra.Command {
	w := watcher{hearsFailures: true, joinsLate: true}
	command := &cobra.Command{
		Use:   "wait ID",
		Short: "Wait for a build to end, and print its result",
		Example: `  id=$(quarry build build.json --detach)
  quarry wait "$id" -o out`,
		Args: buildID,
		RunE: w.run(func(command *cobra.Command, args []string) error {
			if err := w.begin(); err != nil {
				return err
			}
			ctx := command.Context()
			w.heedLosses(ctx)
			if err := w.openEvents(ctx); w.cancelOnExit && errors.Is(err, errInterrupted) {
				w.events = nil // no reader came, and the build is yet to be cancelled
			} else if err != nil {
				return err
			}
			return withClient(w.stderr, func(farm *client.Client) error {
				result, err := w.await(ctx, farm, args[0])
				if err != nil {
					return err
				}
				return w.conclude(ctx, farm, args[0], result)
			})
		}),
	}
	w.addFlags(command)
	return command
}
