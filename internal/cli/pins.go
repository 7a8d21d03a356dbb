package cli

import (
	"cmp"
	"context"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/wire"
)

type pinJSON struct {
	Name      string `json:"name"`
	Build     string `json:"build,omitzero"`
	Reference string `json:"reference,omitzero"`
	Owner     string `json:"owner"`
	Pinned    string `json:"pinned"`
	Size      int64  `json:"size"`
	Lost      bool   `json:"lost,omitzero"`
	Problem   string `json:"problem,omitzero"`
}

func toPinJSON(pin *wire.Pin) pinJSON {
	line := pinJSON{
		Name: string(pin.GetName()), Build: pin.GetBuild(), Owner: pin.GetOwner(), Size: pin.GetSize(), Lost: pin.GetLost(),
		Pinned: time.UnixMicro(pin.GetTime()).UTC().Format(timeLayout), Problem: pin.GetProblem(),
	}
	if line.Build == "" {
		line.Reference = recipe.FormatStored(pin.Node())
	}
	return line
}

func (c *console) printPins(pins ...*wire.Pin) {
	if !c.json {
		c.printRow("NAME", "OWNER", "PINNED", "SIZE", "KEEPS")
	}
	for _, pin := range pins {
		line, size := toPinJSON(pin), humanize.IBytes(uint64(pin.GetSize()))
		if c.json {
			c.printJSON(line)
			continue
		} else if pin.Size == nil {
			size = "-"
		} else if line.Lost {
			size += ", some lost"
		}
		pinned := time.UnixMicro(pin.GetTime()).Format(time.DateTime)
		keeps := cmp.Or(line.Build, line.Reference)
		if line.Problem != "" {
			keeps += " (not renewed: " + line.Problem + ")"
		}
		c.printRow(line.Name, line.Owner, pinned, size, keeps)
	}
}

func newPinCommand() *cobra.Command {
	var c console
	command := &cobra.Command{
		Use:     "pin NAME ID-OR-REFERENCE",
		Short:   "Keep a build, or what put stored, beyond the retention time",
		Example: `  quarry pin v2.1 "$id"`,
		Args:    exactly("NAME", "ID-OR-REFERENCE"),
		RunE: c.runWithClient(func(ctx context.Context, farm *client.Client, args []string) error {
			pin, err := farm.Pin(ctx, args[0], args[1])
			if err == nil {
				c.printPins(pin)
			}
			return err
		}),
	}
	c.addFlag(command)
	return command
}

func newUnpinCommand() *cobra.Command {
	var c console
	command := &cobra.Command{
		Use:     "unpin NAME",
		Short:   "Remove a pin of yours",
		Long:    "Remove a pin of yours, or as an admin any pin. A build past the retention time is forgotten at once.",
		Example: `  quarry unpin v2.1`,
		Args:    exactly("NAME"),
		RunE: c.runWithClient(func(ctx context.Context, farm *client.Client, args []string) error {
			return farm.Unpin(ctx, args[0])
		}),
	}
	c.addFlag(command)
	return command
}

func newPinsCommand() *cobra.Command {
	var c console
	command := &cobra.Command{
		Use:     "pins",
		Short:   "List the pins, with their owners and sizes",
		Example: `  quarry pins --json | jq -r 'select(.name == "v2.1").build'`,
		Args:    exactly(),
		RunE: c.runWithClient(func(ctx context.Context, farm *client.Client, _ []string) error {
			pins, err := farm.Pins(ctx)
			if err == nil {
				c.printPins(pins...)
			}
			return err
		}),
	}
	c.addFlag(command)
	return command
}
