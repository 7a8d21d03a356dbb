//go:build linux && !portable

package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/insight/replay"
	shellline "github.com/quarrylabs/quarry/internal/ninja/command"
	"github.com/quarrylabs/quarry/internal/safe"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

type replayJSON struct {
	buildJSON
	Same bool `json:"same_as_cluster"`
}

func newReplayCommand() *cobra.Command {
	var c console
	var shell bool
	command := &cobra.Command{
		Use:   "replay ID STEP",
		Short: "Run a build's step on this machine, with the same inputs",
		Long: `Run a build's step on this machine, with the same inputs and in the same sandbox
as on a builder, but with this machine's system directories. Nothing is recorded.

STEP is a name, or an id from 'quarry steps'.`,
		Example: `  quarry replay "$id" test/unit
  quarry replay "$id" test/unit --shell`,
		Args: buildAndStep,
	}
	command.RunE = c.runWithClient(func(ctx context.Context, farm *client.Client, args []string) (err error) {
		resolved, err := farm.Resolve(ctx, args[0], args[1])
		if err != nil {
			return err
		}
		r, err := replay.Open(ctx, farm.Store(), resolved)
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, r.Close()) }()
		if shell {
			return c.replayShell(ctx, r, resolved, command.OutOrStdout())
		}
		return c.replayCommand(ctx, r, resolved)
	})
	c.addFlag(command)
	// Lets a user look around among a step's inputs. Off, since a replay should repeat the step. Turn it on when the
	// log does not explain a failure. Unmeasured; no journal entry.
	command.Flags().BoolVar(&shell, "shell", false, "run a shell in place of the step's command")
	command.MarkFlagsMutuallyExclusive("shell", "json")
	return command
}

func (c *console) replayShell(ctx context.Context, r *replay.Replay, resolved *wire.ResolvedStep, out io.Writer) error {
	decoded, err := step.EncodedCommand(resolved.GetCommand()).Decode()
	if err != nil {
		return err
	}
	for i, word := range decoded.Run {
		decoded.Run[i] = shellline.Join(word)
	}
	c.notef("The step's command is: %s", strings.Join(decoded.Run, " "))
	exit, err := r.Shell(ctx, os.Stdin, out)
	if err == nil && !exit.Success() {
		err = fmt.Errorf("the shell %s", exit)
	}
	return err
}

func (c *console) replayCommand(ctx context.Context, r *replay.Replay, resolved *wire.ResolvedStep) error {
	printed := &safe.Stream{Emit: func(text string) error {
		_, err := io.WriteString(c.stderr, safe.Plain(text))
		return err
	}}
	outputs, err := r.Run(ctx, printed)
	failure, failed := errors.AsType[*step.Failure](err)
	if closeErr := printed.Close(); err != nil && !failed || closeErr != nil {
		return cmp.Or(closeErr, err)
	}
	same := resolved.GetEntry() != nil && slices.Equal(outputs, wire.ToOutputs(resolved.GetEntry().GetOutputs()))
	if failed {
		failure.Step, same = string(resolved.GetName()), string(failure.Name) == resolved.GetFailure().GetName()
	}
	if c.json {
		c.printJSON(replayJSON{toBuildJSON("", &client.Result{Outputs: outputs, Failure: failure}), same})
	} else {
		c.printOutputs("", outputs)
	}
	if ended := resolved.GetEntry() != nil || resolved.GetFailure() != nil; ended && !same {
		c.noteOtherOutcome(r)
	}
	if failed {
		reason, _, _ := strings.Cut(failure.Message, "\n") // the rest is its output again
		return fmt.Errorf("%s: %s", failure.Name, reason)
	}
	return nil
}

func (c *console) noteOtherOutcome(r *replay.Replay) {
	_ = c.flush() // c.out keeps the error
	c.notef("On the cluster the step came to another result.")
	if r.SameSystem() {
		c.notef("This machine has the builders' image, so the step is not reproducible, or depends on the machine.")
	} else {
		c.notef("This machine's system image differs from the builders', which may be the cause.")
	}
}
