package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/step"
)

func newCancelCommand() *cobra.Command {
	var c console
	command := &cobra.Command{
		Use:     "cancel ID",
		Short:   "End a build",
		Long:    "End a build, unless it has ended already. Steps that other builds need go on.",
		Example: `  quarry cancel "$(quarry build build.json --detach)"`,
		Args:    buildID,
		RunE: c.runWithClient(func(ctx context.Context, farm *client.Client, args []string) error {
			id := args[0]
			switch result, err := cancelAllParts(ctx, farm, id); {
			case err != nil:
				return err
			case c.json:
				c.printJSON(toBuildJSON(id, result))
			case result.Failure == nil:
				c.notef("Build %s had already succeeded.", id)
			case isCancelled(result):
				c.notef("Build %s is cancelled.", id)
			default:
				c.notef("Build %s had already failed: %s.", id, result.Failure.Name)
			}
			return nil
		}),
	}
	c.addFlag(command)
	return command
}

// cancelAllParts returns the result of a part that is cancelled, if there is one, and else that of the whole.
func cancelAllParts(ctx context.Context, farm *client.Client, id string) (*client.Result, error) {
	result, err := farm.Cancel(ctx, id)
	if err != nil || isCancelled(result) { // its command then ends the others
		return result, err
	}
	parts, err := farm.PartsOf(ctx, id)
	for _, part := range parts {
		if other, err := farm.Cancel(ctx, part); err != nil {
			return nil, err
		} else if isCancelled(other) {
			result = other
		}
	}
	if len(parts) > 0 && !isCancelled(result) {
		return farm.Wait(ctx, id, nil)
	}
	return result, err
}

func isCancelled(result *client.Result) bool {
	return result.Failure != nil && result.Failure.Name == step.Cancelled
}
