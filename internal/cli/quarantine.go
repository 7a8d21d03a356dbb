package cli

import (
	"context"
	"errors"
	"fmt"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/wire"
)

func newQuarantineCommand() *cobra.Command {
	var c console
	var rule wire.QuarantineRule
	var since, until, reason string
	var dryRun bool
	command := &cobra.Command{
		Use:   "quarantine (STEP-ID... | --builder NAME [--since TIME] [--until TIME])",
		Short: "Keep later builds from using entries of the trace",
		Long: `Keep later builds from using entries of the trace. It needs an admin's QUARRY_CONFIG.

Those steps take new identities, and so run again. The entries stay as they are, and builds
that have been accepted go on as they began. A rule covers only entries that exist now, so
stop a broken builder first. It cannot be taken back.

A TIME is like 2026-03-01T12:00:00Z, or like 36h or 7d for so long ago.`,
		Example: `  quarry cluster quarantine "$step_id" --reason 'embeds the date'
  quarry cluster quarantine --builder builder-7 --since 36h --dry-run`,
		Args: func(_ *cobra.Command, args []string) (err error) {
			switch {
			case (len(args) > 0) == (rule.GetBuilder() != ""):
				return errors.New("give either STEP-IDs or --builder")
			case len(args) > 0 && since+until != "":
				return errors.New("--since and --until go with --builder")
			case !utf8.ValidString(rule.GetBuilder()):
				return fmt.Errorf("%q is no builder's name", rule.GetBuilder())
			}
			for _, arg := range args {
				id, err := content.ParseDigest(arg)
				if err != nil {
					return err
				}
				rule.Steps = append(rule.Steps, id[:])
			}
			if rule.Since, err = parseMoment("--since", since); err == nil {
				rule.Until, err = parseMoment("--until", until)
			}
			rule.Reason = []byte(reason)
			return err
		},
		RunE: c.runWithClient(func(ctx context.Context, farm *client.Client, _ []string) error {
			report, err := farm.Quarantine(ctx, &rule, dryRun)
			if err != nil {
				return err
			}
			if c.printRule(report); dryRun {
				c.notef("This was a dry run: no rule has been added.")
			}
			return nil
		}),
	}
	c.addFlag(command)
	flags := command.Flags()
	flags.StringVar(&rule.Builder, "builder", "", "cover the entries that the builder of this `name` made")
	flags.StringVar(&since, "since", "", "only those recorded at this `time` or later")
	flags.StringVar(&until, "until", "", "only those recorded at this `time` or earlier")
	flags.StringVar(&reason, "reason", "", "a `note` for the list of rules")
	// Shows a rule's reach before it makes steps run again. Off, since a bad entry stays in use until the rule is
	// made. Turn it on before a wide rule. The gain is unmeasured; see journal/quarantine.md.
	flags.BoolVar(&dryRun, "dry-run", false, "only count the entries")
	return command
}

// parseMoment returns Unix microseconds, or nil for no text.
func parseMoment(flag, text string) (micros *int64, err error) {
	if ago, err := cluster.ParseDuration(text); err == nil && ago >= 0 {
		micros = new(time.Now().Add(-ago).UnixMicro())
	} else if moment, err := time.Parse(time.RFC3339, text); err == nil {
		micros = new(moment.UnixMicro())
	} else if text != "" {
		return nil, fmt.Errorf("%s: %q is neither a time such as 2026-03-01T12:00:00Z nor an age such as 36h or 7d", flag, text)
	}
	return micros, nil
}

func newQuarantinesCommand() *cobra.Command {
	var c console
	command := &cobra.Command{
		Use:     "quarantines",
		Short:   "List the rules of quarantine, and how many entries each covers",
		Example: `  quarry cluster quarantines --json`,
		Args:    exactly(),
		RunE: c.runWithClient(func(ctx context.Context, farm *client.Client, _ []string) error {
			reports, err := farm.Quarantines(ctx)
			if err != nil {
				return err
			}
			for _, report := range reports {
				c.printRule(report)
			}
			if len(reports) == 0 && !c.json {
				c.notef("No entry is in quarantine.")
			}
			return nil
		}),
	}
	c.addFlag(command)
	return command
}

type ruleJSON struct {
	Added   time.Time `json:"added"`
	Admin   string    `json:"admin"`
	Steps   []string  `json:"steps,omitempty"`
	Builder string    `json:"builder,omitempty"`
	Since   time.Time `json:"since,omitzero"`
	Until   time.Time `json:"until,omitzero"`
	Reason  string    `json:"reason,omitempty"`
	Entries int64     `json:"entries"`
}

func (c *console) printRule(report *wire.QuarantineReport) {
	stored, rule := report.GetRule(), wire.ToRule(report.GetRule())
	shown := ruleJSON{
		Added: time.UnixMicro(stored.GetTime()).UTC(), Admin: stored.GetAdmin(), Reason: string(stored.GetReason()),
		Builder: rule.Builder, Since: rule.Since.UTC(), Until: rule.Until.UTC(), Entries: report.GetEntries(),
	}
	for _, id := range rule.Steps {
		shown.Steps = append(shown.Steps, id.String())
	}
	if c.json {
		c.printJSON(shown)
		return
	}
	what := "builder " + shown.Builder
	if len(shown.Steps) == 1 {
		what = shown.Steps[0]
	} else if shown.Builder == "" {
		what = count(int64(len(shown.Steps)), "step")
	}
	if !shown.Since.IsZero() {
		what += " since " + shown.Since.Format(time.RFC3339)
	}
	if !shown.Until.IsZero() {
		what += " until " + shown.Until.Format(time.RFC3339)
	}
	c.printRow(shown.Added.Format(time.RFC3339), shown.Admin, what, "covers "+countEntries(shown.Entries), shown.Reason)
}

func countEntries(n int64) string {
	if n == 1 {
		return "1 entry"
	}
	return fmt.Sprintf("%d entries", n)
}
