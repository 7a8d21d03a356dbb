//go:build linux && !portable

package cli

import (
	"context"
	"os"

	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/wire"
)

const cellsVariable = "QUARRY_CELLS"

// addCellsFlag returns a function that reads the flag, or else its variable. That gives 0 for auto, and nil
// for neither.
func addCellsFlag(command *cobra.Command) func() (*int, error) {
	text := command.Flags().String("cells", "",
		"divide the farm into this `number` of cells, or auto (default: $"+cellsVariable+", or auto)")
	return func() (*int, error) {
		source := "--cells"
		if !command.Flags().Changed("cells") {
			if source, *text = cellsVariable, os.Getenv(cellsVariable); *text == "" {
				return nil, nil
			}
		}
		cells, err := cluster.ParseCells(*text)
		if err != nil {
			return nil, usageErrorf("%s: %w", source, err)
		}
		return &cells, nil
	}
}

type cellsJSON struct {
	Cells int  `json:"cells,omitzero"`
	Auto  bool `json:"auto"`
}

func newCellsCommand() *cobra.Command {
	var c console
	command := &cobra.Command{
		Use:   "cells N|auto",
		Short: "Set the number of cells into which the farm is divided",
		Long: `Fix the number of cells, or with auto let it follow the farm's size, as it does by default.

Each cell hands out the steps of its own builders, and lends those to the others. The change
pauses that for a moment, and no step starts again. 'quarry status' shows each builder's cell.`,
		Example: `  quarry cluster cells 8
  quarry cluster cells auto`,
		Args: exactly("N|auto"),
		RunE: c.runWithClient(func(ctx context.Context, farm *client.Client, args []string) error {
			cells, err := cluster.ParseCells(args[0])
			if err != nil {
				return usageErrorf("%w", err)
			}
			request := &wire.ChangeRequest{Action: wire.ChangeRequest_ACTION_SET_CELLS, Cells: uint32(cells)}
			switch _, err := c.seeThrough(ctx, farm, request); {
			case err != nil:
				return err
			case c.json:
				c.printJSON(cellsJSON{Cells: cells, Auto: cells == 0})
			case cells == 0:
				c.printRow("The number of cells follows the farm's size.")
			default:
				c.printRow("The farm has " + count(int64(cells), "cell") + ".")
			}
			return nil
		}),
	}
	c.addFlag(command)
	return command
}
