package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/insight/compare"
	"github.com/quarrylabs/quarry/internal/insight/explain"
	"github.com/quarrylabs/quarry/internal/insight/timeline"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// The tables show so many rows. Each change takes a question to the leader, for its reason. JSON has all changes.
const changesShown, legsShown = 40, 10

type stepChangeJSON struct {
	Name   string    `json:"name"`
	Route  string    `json:"route,omitzero"`
	Change string    `json:"change"`
	First  *sideJSON `json:"first,omitzero"`
	Second *sideJSON `json:"second,omitzero"`
}

type sideJSON struct {
	ID  string `json:"id"`
	How string `json:"how"`
}

func toSideJSON(s *client.Step) *sideJSON {
	if s == nil {
		return nil
	}
	return &sideJSON{s.ID.String(), cmp.Or(s.How, "unfinished")}
}

func newCompareCommand() *cobra.Command {
	var c console
	command := &cobra.Command{
		Use:   "compare ID ID",
		Short: "Show how two finished builds differ, in their steps and in their time",
		Long: `List the steps that only one of two finished builds has, that have changed, or that failed in
one and passed in the other. Then show where the time went along their critical paths.

--json prints only the steps, and all of them.`,
		Example: `  quarry compare "$yesterday" "$today"`,
		Args: func(command *cobra.Command, args []string) error {
			if err := exactly("ID", "the second ID")(command, args); err != nil {
				return err
			}
			return errors.Join(client.CheckID(args[0]), client.CheckID(args[1]))
		},
		RunE: c.runWithClient(func(ctx context.Context, farm *client.Client, args []string) error {
			changes, err := compare.Steps(ctx, farm, args[0], args[1])
			if err != nil {
				return err
			}
			if c.json {
				for _, change := range changes {
					c.printJSON(
						stepChangeJSON{change.Name, change.Route, change.Kind, toSideJSON(change.First), toSideJSON(change.Second)},
					)
				}
				return nil
			}
			var builds [2]*wire.BuildTimeline
			for i, id := range args {
				if builds[i], err = farm.Timeline(ctx, id); err != nil {
					return err
				}
				summary := builds[i].GetBuild()
				c.printLine("The %s build took %s, ran %s, and %s.", []string{"first", "second"}[i], took(builds[i].GetNow()),
					count(summary.GetProgress().GetRan(), "step"), describeState(summary))
				if summary.GetState() == wire.StateFailed {
					c.printLine("It lacks the steps that it had not reached by then.")
				}
			}
			c.printChanges(ctx, farm, args[0], args[1], changes)
			c.printTimes(builds[0], builds[1])
			return context.Cause(ctx)
		}),
	}
	c.addFlag(command)
	return command
}

func (c *console) printChanges(
	ctx context.Context,
	farm *client.Client,
	first, second string,
	changes []compare.Change,
) {
	if c.printLine(""); len(changes) == 0 {
		c.printLine("Their steps are the same.")
		return
	}
	var names step.Namesakes
	for _, change := range changes {
		names.Add(change.Route, change.Name)
	}
	c.printRow("CHANGE", "STEP", "WHY")
	for _, change := range changes[:min(len(changes), changesShown)] {
		c.printRow(change.Kind, names.Shown(change.Route, change.Name), reasonFor(ctx, farm, first, second, change))
	}
	if more := len(changes) - changesShown; more > 0 {
		c.printLine("--json lists the other %s. 'quarry why %s STEP --against %s' explains one.",
			count(int64(more), "step"), second, first)
	}
}

func reasonFor(ctx context.Context, farm *client.Client, first, second string, change compare.Change) string {
	switch {
	case change.Kind == compare.Verdict && change.First.How == wire.SpanFailed:
		return "it failed in the first, and passed in the second"
	case change.Kind == compare.Verdict:
		return "it passed in the first, and failed in the second"
	case change.Kind != compare.Changed:
		return ""
	}
	comparison, err := farm.Compare(ctx, second, step.FullName(change.Route, change.Name), first)
	var rerun *explain.Rerun
	if err == nil {
		rerun, err = explain.Why(ctx, farm.Store(), comparison)
	}
	if err != nil {
		return "not known: " + err.Error()
	}
	const differencesInARow = 3
	var reasons []string
	for _, d := range rerun.Differences[:min(len(rerun.Differences), differencesInARow)] {
		reasons = append(reasons, fmt.Sprint(d.Kind, " ", d.Name, " ", d.Change))
	}
	if len(rerun.Differences) > differencesInARow {
		reasons = append(reasons, "and more")
	}
	return strings.Join(reasons, ", ")
}

func (c *console) printTimes(first, second *wire.BuildTimeline) {
	times := compare.TimesOf(first, second)
	gain := func(first, second int64) string {
		if second < first {
			return "-" + took(first-second)
		}
		return "+" + took(second-first)
	}
	row := func(first, second int64, name string) {
		c.printRow(took(first), took(second), gain(first, second), name)
	}
	if c.printLine(""); timeline.Lost(first) || timeline.Lost(second) {
		c.printLine("%s", timeline.LostWarning)
	}
	c.printRow("FIRST", "SECOND", "CHANGE", "PHASE OF THE CRITICAL PATH")
	for phase := range times.Totals[0] {
		row(times.Totals[0][phase], times.Totals[1][phase], timeline.Phase(phase).String())
	}
	if len(times.Legs) > 0 {
		c.printLine("")
		c.printRow("FIRST", "SECOND", "CHANGE", "STEP ON EITHER CRITICAL PATH")
	}
	for _, leg := range times.Legs[:min(len(times.Legs), legsShown)] {
		row(leg.Took(0), leg.Took(1), step.FullName(leg.Route, leg.Name))
	}
}
