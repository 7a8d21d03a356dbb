package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"path"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/wire"
)

type summaryJSON struct {
	ID       string  `json:"id"`
	State    string  `json:"state"`
	User     string  `json:"user"`
	Recipe   string  `json:"recipe"`
	File     string  `json:"file,omitzero"`
	Commit   string  `json:"commit,omitzero"`
	Target   *string `json:"target,omitzero"`
	Check    bool    `json:"check,omitzero"`
	Priority string  `json:"priority"`
	Group    string  `json:"supersede,omitzero"`
	Accepted string  `json:"accepted"`
	Finished string  `json:"finished,omitzero"`
	Steps    int64   `json:"steps"`
	Ran      int64   `json:"ran"`
	Cached   int64   `json:"cached"`
	Failure  string  `json:"failure,omitzero"`
	Step     string  `json:"failed_step,omitzero"`

	Labels map[string]string `json:"labels,omitempty"`
}

func toSummaryJSON(b *wire.BuildSummary) summaryJSON {
	request, progress := b.GetRequest(), b.GetProgress()
	summary := summaryJSON{
		ID: b.GetId(), State: b.GetState(), User: string(request.GetUser()), Recipe: wire.ToRef(request.GetRecipe()).Digest.String(), Check: request.GetCheck(),
		Accepted: time.UnixMicro(b.GetAccepted()).UTC().Format(timeLayout), Failure: b.GetFailure(), Step: string(b.GetFailedStep()),
		Steps: progress.GetTotal(), Ran: progress.GetRan(), Cached: progress.GetCached(),
		Priority: request.GetPriority().Word(), Group: string(request.GetSupersede()),
		File: string(b.GetSource().GetFile()), Commit: b.GetSource().GetCommit(),
	}
	summary.Labels = map[string]string{}
	for _, label := range b.GetLabels() {
		key, value, _ := strings.Cut(label, "=")
		summary.Labels[key] = value
	}
	if request.GetTarget() != nil {
		summary.Target = new(string(request.GetTarget()))
	}
	if b.GetState() != wire.StateAccepted {
		summary.Finished = time.UnixMicro(b.GetFinished()).UTC().Format(timeLayout)
	}
	return summary
}

func newBuildsCommand() *cobra.Command {
	var c console
	var user, state, commit, file, target string
	var limit int
	var invocations bool
	var labels []string
	command := &cobra.Command{
		Use:   "builds",
		Short: "List builds, newest first",
		Example: `  quarry builds --user ada --state failed
  id=$(quarry builds -n 1 --json | jq -r .id)`,
		Args: exactly(),
		PreRunE: func(*cobra.Command, []string) error {
			if limit < 0 {
				return errors.New("--limit must not be negative")
			} else if err := wire.CheckLabels(labels); err != nil {
				return err
			} else if err := wire.CheckCommit(strings.ToLower(commit)); err != nil {
				return err
			}
			return oneOf("--state", state, wire.StateAccepted, wire.StateSucceeded, wire.StateFailed)
		},
		RunE: c.runWithClient(func(ctx context.Context, farm *client.Client, _ []string) error {
			if invocations {
				return c.printInvocations(ctx, farm, user, cmp.Or(limit, math.MaxInt))
			}
			request := &wire.BuildsRequest{State: state, Labels: labels, Commit: strings.ToLower(commit)}
			if file != "" {
				request.File = []byte(path.Clean(file))
			}
			if target != "" {
				request.Target = []byte(target)
			}
			if user != "" {
				request.User = []byte(user)
			}
			for left := cmp.Or(limit, math.MaxInt); left > 0; {
				request.Limit = int32(min(left, math.MaxInt32))
				page, err := farm.Builds(ctx, request)
				if err != nil {
					return err
				}
				if request.GetBefore() == 0 && !c.json {
					c.printRow("ID", "ACCEPTED", "TOOK", "USER", "RAN", "CACHED", "COMMIT", "RECIPE", "STATE")
				}
				for _, build := range page.GetBuilds() {
					c.printSummary(build)
				}
				if left, request.Before = left-len(page.GetBuilds()), page.GetNext(); page.GetNext() == 0 {
					break
				}
			}
			return nil
		}),
	}
	c.addFlag(command)
	command.Flags().StringVar(&user, "user", "", "list only the builds of `USER`")
	command.Flags().StringVar(&state, "state", "", "list only those in `STATE`: accepted, succeeded or failed")
	command.Flags().StringArrayVar(&labels, "label", nil, "list only those that have the label `KEY=VALUE`")
	command.Flags().StringVar(&commit, "commit", "", "list only those of the commit that begins with `DIGITS`")
	command.Flags().StringVar(&file, "recipe", "", "list only those of the recipe at `PATH`, from the top of its checkout")
	command.Flags().StringVar(&target, "target", "", "list only those that asked for the one output `NAME`")
	command.Flags().IntVarP(&limit, "limit", "n", 20, "list at most `N`; 0 lists all")
	command.Flags().BoolVar(&invocations, "invocations", false, "list instead the runs of Bazel that have actions now")
	for _, filter := range []string{"state", "label", "commit", "recipe", "target"} {
		command.MarkFlagsMutuallyExclusive("invocations", filter)
	}
	return command
}

type invocationJSON struct {
	ID      string `json:"id"`
	User    string `json:"user"`
	Running int64  `json:"running"`
	Waiting int64  `json:"waiting"`
}

func (c *console) printInvocations(ctx context.Context, farm *client.Client, user string, limit int) error {
	snapshot, err := farm.Snapshot(ctx)
	if err != nil {
		return err
	} else if !c.json {
		c.printRow("ID", "FOR", "USER", "RUNNING", "WAITING")
	}
	all := snapshot.InvocationsOf(user)
	for _, in := range all[:min(len(all), limit)] {
		if row := (invocationJSON{string(in.GetName()), string(in.GetUser()), in.GetRunning(), in.GetWaiting()}); c.json {
			c.printJSON(row)
		} else {
			c.printRow(row.ID, took(in.GetAge()), row.User, fmt.Sprint(row.Running), fmt.Sprint(row.Waiting))
		}
	}
	return nil
}

func (c *console) printSummary(b *wire.BuildSummary) {
	if c.json {
		c.printJSON(toSummaryJSON(b))
		return
	}
	duration := "-"
	if b.GetState() != wire.StateAccepted {
		duration = took(max(b.GetFinished()-b.GetAccepted(), 0))
	}
	commit, recipe := append(wire.CommitsOf(b.GetSource(), b.GetLabels()), "-")[0], string(b.GetSource().GetFile())
	if target := b.GetRequest().GetTarget(); target != nil {
		recipe += "^" + string(target)
	}
	c.printRow(b.GetId(), time.UnixMicro(b.GetAccepted()).Format(time.DateTime), duration, string(b.GetRequest().GetUser()),
		fmt.Sprint(b.GetProgress().GetRan()), fmt.Sprint(b.GetProgress().GetCached()),
		fmt.Sprintf("%.10s", commit), cmp.Or(recipe, "-"), describeState(b))
}

func describeState(b *wire.BuildSummary) string {
	switch {
	case len(b.GetFailedStep()) > 0:
		return fmt.Sprintf("failed: %s in %s", b.GetFailure(), b.GetFailedStep())
	case b.GetFailure() != "":
		return "failed: " + b.GetFailure()
	}
	return b.GetState()
}

// printLine prints a result that is not part of a table.
func (c *console) printLine(format string, args ...any) { c.printRow(fmt.Sprintf(format, args...)) }
