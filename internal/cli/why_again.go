package cli

import (
	"context"
	"strings"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/insight/explain"
	"github.com/quarrylabs/quarry/internal/wire"
)

// differencesShown bounds a table. JSON has them all.
const differencesShown = 40

type rerunJSON struct {
	Name         string           `json:"name"`
	Route        string           `json:"route,omitzero"`
	ID           string           `json:"id"`
	How          string           `json:"how"`
	Reason       string           `json:"reason"`
	Message      string           `json:"message"`
	EarlierBuild string           `json:"earlier_build,omitzero"`
	EarlierID    string           `json:"earlier_id,omitzero"`
	Differences  []differenceJSON `json:"differences"`
	More         bool             `json:"more,omitzero"`
}

type differenceJSON struct {
	Kind   string `json:"kind"`
	Name   string `json:"name"`
	Change string `json:"change"`
	Before string `json:"before,omitzero"`
	After  string `json:"after,omitzero"`
	Source string `json:"made_by,omitzero"`
	Seen   string `json:"seen,omitzero"`
}

func (c *console) explainRerun(ctx context.Context, farm *client.Client, build, name, against string) error {
	comparison, err := farm.Compare(ctx, build, name, against)
	if err != nil {
		return err
	}
	step, earlier := comparison.GetStep(), comparison.GetEarlier()
	if earlier == nil && against != "" {
		return usageErrorf("build %s has no finished step called %q", against, step.GetName())
	}
	rerun, err := explain.Why(ctx, farm.Store(), comparison)
	if err != nil {
		return err
	}
	answer := rerunJSON{
		Name: string(step.GetName()), Route: string(step.GetRoute()), ID: wire.ToDigest(step.GetId()).String(), How: step.GetHow(),
		Reason: rerun.Reason, Message: rerun.Message, Differences: []differenceJSON{}, More: rerun.More,
	}
	if earlier != nil {
		answer.EarlierBuild, answer.EarlierID = earlier.GetBuild().GetId(), wire.ToDigest(earlier.GetId()).String()
	}
	for _, d := range rerun.Differences {
		answer.Differences = append(answer.Differences, differenceJSON(d))
	}
	if c.json {
		c.printJSON(answer)
	} else {
		c.printRerun(&answer)
	}
	return nil
}

func (c *console) printRerun(answer *rerunJSON) {
	c.printLine("%s %s.", answer.Name, answer.Message)
	for _, d := range answer.Differences[:min(len(answer.Differences), differencesShown)] {
		var remarks []string
		if d.Seen != "" {
			remarks = append(remarks, "the earlier run "+d.Seen)
		}
		if d.Source != "" {
			remarks = append(remarks, "made by step "+d.Source)
		}
		if len(remarks) > 0 {
			c.printLine("  %s %s %s (%s)", d.Kind, d.Name, d.Change, strings.Join(remarks, "; "))
		} else {
			c.printLine("  %s %s %s", d.Kind, d.Name, d.Change)
		}
		if d.Before != "" {
			c.printLine("    was %s", d.Before)
		}
		if d.After != "" {
			c.printLine("    now %s", d.After)
		}
	}
	if answer.More || len(answer.Differences) > differencesShown {
		c.printLine("  and more: --json lists up to %d inputs", explain.MaxInputs)
	}
}
