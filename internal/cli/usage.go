package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/insight/usage"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

type userUsageJSON struct {
	User        string  `json:"user"`
	Builds      int64   `json:"builds"`
	SlotSeconds float64 `json:"slot_seconds"`
	StoredBytes int64   `json:"stored_bytes"`
}

type labelUsageJSON struct {
	Label       string  `json:"label"`
	Builds      int64   `json:"builds"`
	SlotSeconds float64 `json:"slot_seconds"`
}

type flakyJSON struct {
	Name   string `json:"name"`
	Route  string `json:"route,omitzero"`
	Failed int64  `json:"failed"`
	Passed int64  `json:"passed"`
	Runs   int64  `json:"runs"`
	Build  string `json:"build,omitzero"`
}

// withUsage makes a command that takes --since, and prints a part of what the farm has done in that time.
func withUsage(
	c *console, command *cobra.Command, show func(context.Context, *client.Client, *wire.FarmUsage) error,
) *cobra.Command {
	var since durationValue
	c.addFlag(command)
	command.Flags().
		Var(&since, "since", "look back only for this `DURATION`, such as 90m or 2d, and not the retention time")
	command.Flags().Lookup("since").DefValue = "0" // which the help leaves out
	command.Args = exactly()
	command.RunE = c.runWithClient(func(ctx context.Context, farm *client.Client, _ []string) error {
		window := cluster.MaxRetention
		if command.Flags().Changed("since") {
			window = time.Duration(since)
		}
		if window < time.Second {
			return usageErrorf("--since must be a second or more")
		}
		done, err := farm.Usage(ctx, window, usage.MostRows)
		if err != nil {
			return err
		}
		return show(ctx, farm, done)
	})
	return command
}

func newUsageCommand() *cobra.Command {
	var c console
	var labels bool
	command := withUsage(&c, &cobra.Command{
		Use:   "usage",
		Short: "Show each user's builds, slot time and stored bytes",
		Long: `Show who has used the farm, the heaviest first.

A build counts once it has ended. A running step counts for its cpus, and for only one of the
builds that wait for it. Stored bytes are those that the cache holds now, whatever --since says.`,
		Example: `  quarry usage --since 1d
  quarry usage --labels`,
	}, func(ctx context.Context, farm *client.Client, done *wire.FarmUsage) error {
		if labels {
			c.printLabelsUsage(done)
			return nil
		}
		if err := farm.AddStoredBytes(ctx, done); err != nil {
			return err
		} else if !c.json {
			c.printRow("BUILDS", "SLOT TIME", "STORED", "USER")
		}
		for _, row := range done.GetUsers() {
			if c.json {
				c.printJSON(userUsageJSON{string(row.GetUser()), row.GetBuilds(), seconds(row.GetSlotTime()), row.GetStoredBytes()})
			} else {
				stored := humanize.Bytes(uint64(row.GetStoredBytes()))
				c.printRow(fmt.Sprint(row.GetBuilds()), took(row.GetSlotTime()), stored, string(row.GetUser()))
			}
		}
		return nil
	})
	command.Flags().BoolVar(&labels, "labels", false, "show the builds' labels in place of their users")
	return command
}

func (c *console) printLabelsUsage(done *wire.FarmUsage) {
	if !c.json {
		c.printRow("BUILDS", "SLOT TIME", "LABEL")
	}
	for _, row := range done.GetLabels() {
		if c.json {
			c.printJSON(labelUsageJSON{string(row.GetUser()), row.GetBuilds(), seconds(row.GetSlotTime())})
		} else {
			c.printRow(fmt.Sprint(row.GetBuilds()), took(row.GetSlotTime()), string(row.GetUser()))
		}
	}
}

func newFlakyCommand() *cobra.Command {
	var c console
	return withUsage(&c, &cobra.Command{
		Use:   "flaky",
		Short: "List the steps that have both failed and passed unchanged",
		Long: `List the steps that have both failed and passed with one identity, in one build or in several.
Those with the most such failures come first.

FAILED and PASSED count the runs of those identities. RATE is the part of all the step's runs that
failed so. BUILD is the last in which the step failed.`,
		Example: `  quarry flaky --since 2d`,
	}, func(_ context.Context, _ *client.Client, done *wire.FarmUsage) error {
		var names step.Namesakes
		for _, row := range done.GetFlaky() {
			names.Add(string(row.GetRoute()), string(row.GetName()))
		}
		if !c.json {
			c.printRow("FAILED", "PASSED", "RATE", "BUILD", "STEP")
		}
		for _, row := range done.GetFlaky() {
			line := flakyJSON{
				string(
					row.GetName(),
				), string(row.GetRoute()), row.GetFlakyFailed(), row.GetFlakyPassed(), row.GetRuns(), row.GetBuild(),
			}
			if c.json {
				c.printJSON(line)
			} else {
				rate := fmt.Sprintf("%.3g%%", 100*float64(line.Failed)/float64(line.Runs))
				c.printRow(fmt.Sprint(line.Failed), fmt.Sprint(line.Passed), rate, line.Build, names.Shown(line.Route, line.Name))
			}
		}
		return nil
	})
}
