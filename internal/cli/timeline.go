package cli

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/insight/timeline"
	"github.com/quarrylabs/quarry/internal/wire"
)

type timelineJSON struct {
	summaryJSON
	TookS        float64    `json:"took_s"`
	Coarse       bool       `json:"coarse"`
	Total        phasesJSON `json:"total_s"`
	CriticalPath []legJSON  `json:"critical_path"`
}

type legJSON struct {
	Name    string     `json:"name"`
	Route   string     `json:"route,omitzero"`
	ID      string     `json:"id"`
	State   string     `json:"state"`
	Builder string     `json:"builder,omitzero"`
	Phases  phasesJSON `json:"phases_s"`
}

type phasesJSON map[string]float64

func toPhasesJSON(phases timeline.Phases) phasesJSON {
	byName := phasesJSON{}
	for phase, duration := range phases {
		byName[timeline.Phase(phase).String()] = seconds(duration)
	}
	return byName
}

func newTimelineCommand() *cobra.Command {
	var c console
	var path string
	var last int
	command := &cobra.Command{
		Use:   "timeline {ID | --last N}",
		Short: "Show where a build's time went",
		Long: `Show where a finished build's time went, along its critical path: the chain of
steps in which each was the last thing that the next one waited for.

-o writes every step that the build waited for, or has so far, to a file that
ui.perfetto.dev opens.

--last adds up the critical paths of many builds, and names the steps that have
held them up most.`,
		Example: `  quarry timeline "$id"
  quarry timeline "$id" -o trace.json
  quarry timeline --last 100`,
		Args: func(command *cobra.Command, args []string) error {
			if !command.Flags().Changed("last") {
				return buildID(command, args)
			} else if last < 1 {
				return errors.New("--last must be 1 or more")
			}
			return exactly()(command, args)
		},
		RunE: c.runWithClient(func(ctx context.Context, farm *client.Client, args []string) error {
			if last > 0 {
				tally, err := tallyLast(ctx, farm, last)
				if err == nil {
					c.printCostliest(tally)
				}
				return err
			}
			build, err := farm.Timeline(ctx, args[0])
			if err != nil {
				return err
			}
			unfinished := build.GetBuild().GetState() == wire.StateAccepted
			if path != "" {
				err = writePerfetto(ctx, path, build)
			} else if unfinished {
				err = usageErrorf("build %s has not ended. 'quarry why' says what it waits for, and -o writes its timeline so far", args[0])
			}
			if err == nil && !unfinished {
				c.printCriticalPath(build)
			}
			return err
		}),
	}
	c.addFlag(command)
	command.Flags().StringVarP(&path, "output", "o", "", "write a timeline for Perfetto to `FILE`")
	command.Flags().IntVar(&last, "last", 0, "name the steps that have held up the last `N` successful builds most")
	command.MarkFlagsMutuallyExclusive("last", "output")
	return command
}

func writePerfetto(ctx context.Context, path string, build *wire.BuildTimeline) error {
	var data bytes.Buffer
	if err := timeline.WritePerfetto(&data, build); err != nil {
		return err
	}
	kind := client.FileKind{Flag: "timeline -o", Mode: 0o666, Recognise: timeline.IsPerfetto}
	return new(client.Disk).WriteFile(ctx, kind, path, data.Bytes())
}

func (c *console) printCriticalPath(build *wire.BuildTimeline) {
	legs, total := timeline.CriticalPath(build)
	coarse := slices.ContainsFunc(legs, func(leg timeline.Leg) bool { return leg.GetCoarse() })
	if c.json {
		answer := timelineJSON{toSummaryJSON(build.GetBuild()), seconds(build.GetNow()), coarse, toPhasesJSON(total), []legJSON{}}
		for _, leg := range legs {
			answer.CriticalPath = append(answer.CriticalPath, legJSON{
				string(leg.GetName()), string(leg.GetRoute()), wire.ToDigest(leg.GetId()).String(), leg.GetState(), leg.GetBuilder(), toPhasesJSON(leg.Phases),
			})
		}
		c.printJSON(answer)
		return
	}
	c.printLine("Build %s took %s and waited for %s, %d of them on its critical path.",
		build.GetBuild().GetId(), took(build.GetNow()), count(int64(len(build.GetSpans())), "step"), len(legs))
	if coarse {
		c.printLine("%s", timeline.LostWarning)
	}
	names := timeline.NamesOf(build)
	c.printRow(append(timeline.Headings(), "BUILDER", "STEP")...)
	for _, leg := range legs {
		c.printRow(append(leg.Phases.Cells(), leg.GetBuilder(), names.Label(leg.Span))...)
	}
	c.printRow(append(total.Cells(), "", "(in all)")...)
}
