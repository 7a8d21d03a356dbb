package cli

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/evaluator/query"
	"github.com/quarrylabs/quarry/internal/insight/explain"
	"github.com/quarrylabs/quarry/internal/wire"
)

// differencesShown bounds a table. JSON has them all.
const differencesShown = 40

type rerunJSON struct {
	Name         string           `json:"name"`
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
	answer := rerunJSON{Name: string(step.GetName()), ID: wire.ToDigest(step.GetId()).String(), How: step.GetHow(), Differences: []differenceJSON{}}
	if earlier != nil {
		explanation, err := explain.Compare(ctx, farm.Store(), earlier, step)
		if err != nil {
			return err
		}
		answer.EarlierBuild, answer.EarlierID, answer.More = earlier.GetBuild().GetId(), wire.ToDigest(earlier.GetId()).String(), explanation.More
		for _, d := range explanation.Differences {
			answer.Differences = append(answer.Differences, differenceJSON(d))
		}
	} else if against != "" {
		return usageErrorf("build %s has no finished step called %q", against, step.GetName())
	}
	answer.Reason, answer.Message = rerunReason(comparison, len(answer.Differences) > 0 || answer.More)
	if c.json {
		c.printJSON(answer)
	} else {
		c.printRerun(&answer)
	}
	return nil
}

// rerunReason returns a word for programs, and the end of a sentence that begins with the step's name.
func rerunReason(comparison *wire.Comparison, differs bool) (reason, message string) {
	step, earlier := comparison.GetStep(), comparison.GetEarlier()
	when := func(microseconds int64) string { return time.UnixMicro(microseconds).Format(time.DateTime) }
	other := fmt.Sprintf("build %s (%s, %s)", earlier.GetBuild().GetId(), earlier.GetBuild().GetRequest().GetUser(), when(earlier.GetBuild().GetAccepted()))
	entry := step.GetEntry()
	switch {
	case differs:
		return "differs", "differs from its run in " + other
	case step.GetHow() == query.Cached:
		return "cached", fmt.Sprintf("did not run: the trace had its result, from %s at %s", entry.GetBuilder(), when(entry.GetRecorded()))
	case step.GetBuild().GetRequest().GetCheck() && entry != nil && entry.GetRecorded() <= step.GetBuild().GetAccepted():
		return "check", "ran again because the build is a --check"
	case earlier == nil && comparison.GetSearched() == 0:
		return "first", "has no earlier run: there is no earlier build to compare with"
	case earlier == nil:
		return "first", fmt.Sprintf("has no earlier run in the %s searched; --against names another", count(int64(comparison.GetSearched()), "recent build"))
	case earlier.GetHow() == query.Failed:
		return "failed_before", "is the same as in " + other + ", where it failed, and failures are not recorded"
	case bytes.Equal(earlier.GetId(), step.GetId()):
		return "same", "is the same as in " + other
	}
	return "unusable", "differs in nothing that counts from its run in " + other + ". " +
		"That result was quarantined, lost its outputs, or was recorded too late to serve"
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
