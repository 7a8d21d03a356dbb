//go:build linux && !portable

package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/ledger/raftlog"
)

type overruleJSON struct {
	// Waiting says, by scheduler, why it holds back.
	Waiting map[string]string `json:"waiting"`
	// Silent are the schedulers and witnesses that they cannot reach.
	Silent []string `json:"silent"`
	// Kept is the length of the longest ledger in reach, and Witnessed the last entry known to be committed.
	Kept      uint64 `json:"kept"`
	Witnessed uint64 `json:"witnessed"`
	Loss      string `json:"loss"`
	Overruled bool   `json:"overruled"`

	kept raftlog.Position
}

func newOverruleCommand() *cobra.Command {
	var c console
	var force bool
	command := &cobra.Command{
		Use:   "overrule [--force]",
		Short: "Let schedulers go on that wait for a node which will not return",
		Long: `Say whom the schedulers wait for, and what may be lost if they stop waiting. It needs an admin's QUARRY_CONFIG.

Without --force it changes nothing. With it, the schedulers in reach go on with the longest ledger among
them. They must be a majority. It is refused while the cluster has a leader, or if one of them
would keep another ledger. It then exits with 2, and none has stopped waiting.`,
		Example: `  quarry cluster overrule
  quarry cluster overrule --force`,
		Args: exactly(),
		RunE: c.runWithClient(func(ctx context.Context, farm *client.Client, _ []string) error {
			reports, err := farm.Holdups(ctx)
			if err == nil && force {
				reports, err = farm.Relist(ctx)
			}
			if err != nil {
				return err
			}
			outcome, err := assessOverrule(reports)
			if err != nil {
				return err
			}
			for _, report := range reports {
				if waiting := report.GetWaiting(); waiting != "" {
					c.notef("%s: %s.", report.Name, waiting)
				}
			}
			c.notef("%s", outcome.Loss)
			if force {
				err = farm.Overrule(ctx, outcome.kept.Wire())
				outcome.Overruled = err == nil
			}
			switch {
			case c.json:
				c.printJSON(outcome)
			case outcome.Overruled:
				c.printRow("The schedulers have stopped waiting.")
			case !force:
				c.printRow("Nothing has changed. To accept that loss, repeat the command with --force.")
			}
			return err
		}),
	}
	c.addFlag(command)
	// Gets a cluster going that waits for a lost disk. Off, since it can forget accepted builds that the disk's return
	// would save. Turn it on once the disk is gone for good. With all disks lost, 20 builds then succeeded within 1.4
	// s; see journal/recorded-check.md, and journal/old-disks.md for the wait.
	command.Flags().BoolVar(&force, "force", false, "stop the wait, and accept the loss")
	return command
}

func assessOverrule(reports []client.RejoinReport) (overruleJSON, error) {
	outcome := overruleJSON{Waiting: map[string]string{}, Silent: []string{}}
	var kept, witnessed raftlog.Position
	for _, report := range reports {
		if report.GetLed() {
			return outcome, usageErrorf("%s has a leader, so there is nothing to overrule", report.Name)
		}
		if report.GetWaiting() != "" {
			outcome.Waiting[report.Name] = report.GetWaiting()
		}
		outcome.Silent = append(outcome.Silent, report.GetSilent()...)
		kept, witnessed = kept.Max(raftlog.PositionOf(report.GetLast())), witnessed.Max(raftlog.PositionOf(report.GetHighWater()))
	}
	if len(outcome.Waiting) == 0 {
		return outcome, usageErrorf("no scheduler in reach holds back; 'quarry status' shows which are down")
	}
	outcome.kept = kept
	slices.Sort(outcome.Silent)
	outcome.Silent, outcome.Kept, outcome.Witnessed = slices.Compact(outcome.Silent), kept.Index, witnessed.Index

	loss := []string{fmt.Sprintf("The longest ledger in reach ends at entry %d, and all after that may be lost: "+
		"accepted builds would be forgotten, and steps would run again, perhaps with other results. "+
		"Later pins, quarantines and revocations would have to be repeated.", kept.Index)}
	if kept.Before(witnessed) {
		loss = append(loss, fmt.Sprintf("Some loss is certain, since a cache node has witnessed entry %d.", witnessed.Index))
	}
	if len(outcome.Silent) > 0 {
		loss = append(loss, "These may know more, so bring them back if you can: "+strings.Join(outcome.Silent, ", ")+".")
	}
	outcome.Loss = strings.Join(loss, " ")
	return outcome, nil
}
