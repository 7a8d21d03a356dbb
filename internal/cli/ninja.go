//go:build linux && !portable

package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"runtime"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/ninja"
	"github.com/quarrylabs/quarry/internal/ninja/offline"
	"github.com/quarrylabs/quarry/internal/safe"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

type ninjaCommand struct {
	ninjaReporter
	options   ninja.Options
	dryRun    bool
	recipe    string
	together  []string
	debugging []string
	killed    string // see watchForKill
}

func newNinjaCommand() *cobra.Command {
	var n ninjaCommand
	command := &cobra.Command{
		Use:   "ninja [-C DIR] [TARGET...]",
		Short: "Build the targets of a build.ninja",
		Long: `Build the targets of DIR/build.ninja on the cluster, and leave them where ninja would.

Compilers, linkers and archivers run on the cluster, and all else on this
machine, when ninja would run it. The files are those of a clean build, or the
build fails and names the edge. Ctrl-C cancels the build.`,
		Example: `  cmake -G Ninja -B build && quarry ninja -C build
  meson setup build && quarry ninja -C build --local test`,
		RunE: n.console.run(n.run),
	}
	n.addFlag(command)
	flags := command.Flags()
	flags.StringVarP(&n.options.Dir, "directory", "C", ".", "build in `DIR`")
	flags.StringVarP(&n.options.File, "file", "f", "build.ninja", "read the manifest from `FILE`, relative to DIR")
	// These three are ninja's, and off as they are there. Turn them on to see commands, to leave out progress, or to
	// learn what would run without running it. Unmeasured; no journal entry.
	flags.BoolVarP(&n.verbose, "verbose", "v", false, "show the command of every edge, also if it is cached")
	flags.BoolVar(&n.quiet, "quiet", false, "show only what commands print")
	flags.BoolVarP(&n.dryRun, "dry-run", "n", false, "list the edges that ninja would run, cached or not; it needs no cluster")
	flags.IntVarP(&n.options.Jobs, "jobs", "j", runtime.NumCPU()+2, "run `N` edges at once on this machine; the cluster uses its own slots")
	flags.IntVarP(&n.options.Failures, "keep-going", "k", 1, "stop after `N` edges have failed, or never if it is 0")
	flags.Float64P("load-average", "l", 0, "accepted as ninja's `N`, and without effect")
	flags.StringP("tool", "t", "", "have the ninja on PATH run `TOOL` instead of building; \"commands\" works without one")
	flags.Bool("version", false, "print the version of ninja that this command stands in for")
	flags.StringArrayVarP(&n.debugging, "debug", "d", nil, "take ninja's debugging `MODE`: \"explain\" is --explain, and with another ninja itself builds")
	flags.StringArrayP("warning", "w", nil, "accepted as ninja's `FLAG`, and without effect")
	flags.StringVar(&n.options.Platform, "platform", "", "run steps on the builders of the platform `NAME`")
	// Shows why an edge is not shared. Off, since it adds a line for each edge. Turn it on when a build runs more than
	// it should. The gain is unmeasured; see journal/ninja.md.
	flags.BoolVar(&n.options.Explain, "explain", false, "say of each edge where it ran, and why")
	// Makes sure that every output has been checked. Off, since an edge that uses the network or the console cannot be.
	// Turn it on for a release or in CI. See journal/ninja-rules.md.
	flags.BoolVar(&n.options.Strict, "strict", false, "fail if an edge is unverified")
	// Ends a failure of the name "stale". Off, since it runs commands that ninja would skip, and those may overwrite
	// edits. Turn it on when a build advises it. See journal/ninja-rules.md.
	flags.BoolVar(&n.options.Redo, "redo", false, "run the edges that are stale, although ninja would not")
	// Ends a failure for settings that may be old. Off, since it would also keep another branch's. Turn it on when a
	// build advises it, and the settings are yours. See journal/ninja-replay.md.
	flags.BoolVar(&n.options.KeepSettings, "keep-settings", false,
		"take the settings that CMake or Meson has now for your own choices")
	flags.StringVar(&n.recipe, "recipe", "", "in a generator step, write the translation to `FILE` instead of building")
	flags.StringArrayVar(&n.together, "together", nil,
		"with --recipe, run in one step the edges that these comma-separated `PATTERNS` name")
	// Needs no cluster. Off, since nobody else shares the results or lends builders. Turn it on to try Quarry, or
	// offline. The gain is unmeasured; see journal/local-cluster.md and journal/bugs/local-hangs.md.
	flags.BoolVar(&n.local, "local", false, "start a cluster on this machine for this command; its data is kept")
	// Shows which phase is slow. Off, since most builds need no such report. Turn it on when one is slow. Unmeasured;
	// no journal entry.
	flags.BoolVar(&n.timings, "timings", false, "say on standard error where the time went")
	flags.StringVar(&n.killed, killedFlag, "", "")
	flags.Lookup(killedFlag).Hidden = true
	addSubmitFlags(command, &n.options.Submit)
	return command
}

func (n *ninjaCommand) run(command *cobra.Command, targets []string) error {
	ctx := command.Context()
	if n.killed != "" {
		return withClient(n.stderr, func(farm *client.Client) error {
			return ninja.EndKilled(ctx, farm, n.options, n.killed)
		})
	}
	heedHangUp(ctx)
	switch badLabel := wire.CheckLabels(append([]string{wire.PartOf}, n.options.Submit.Labels...)); {
	case n.json && (n.dryRun || n.recipe != "" || command.Flags().Changed("tool") || command.Flags().Changed("version")):
		return usageErrorf("--json prints a build, so it cannot go with -n, -t, --version or --recipe")
	case len(n.together) > 0 && n.recipe == "":
		return usageErrorf("--together needs --recipe")
	case badLabel != nil:
		return usageErrorf("--label: %w", badLabel)
	case n.options.Jobs < 0:
		return usageErrorf("-j takes a number that is not negative")
	case n.options.Jobs == 0:
		n.options.Jobs = math.MaxInt32
	}
	n.options.Explain = n.options.Explain || len(n.debugging) > 0
	n.clock, n.options.Targets = startStopwatch(), targets
	n.options.Stdin, n.options.Stdout, n.options.Stderr = command.InOrStdin(), command.OutOrStdout(), command.ErrOrStderr()
	if n.options.Describe = n.json; n.json {
		n.options.Stdout = n.options.Stderr
	}
	n.attach(n.options.Stdout)
	n.options.Submit.Refused = n.noteRefusal
	if n.terminal != nil {
		n.options.Progress = n.drawProgress
	}
	lockFile, err := ninja.LockFile(n.options)
	if err != nil {
		return err
	}
	if n.dryRun || n.recipe != "" {
		return orInterrupted(ctx, n.runOffline())
	}
	if n.options.Nested = isLockedByCaller(lockFile); !n.options.Nested {
		lock, err := awaitLock(ctx, lockFile, func() { n.notef("Waiting for another 'quarry ninja' in %s to finish.", n.options.Dir) })
		if err != nil {
			return err
		}
		defer func() { _, _ = lock.Truncate(0), lock.Close() }()
		if err := signLock(lock); err != nil {
			return err
		}
	}
	build := func(farm *client.Client) error {
		project, err := ninja.Open(n.options, n)
		if err != nil {
			return err
		}
		return n.build(ctx, project, farm)
	}
	switch {
	case isCMakeCheck(command.Flags()): // it would take any failure of the cluster's for the answer "no"
		return build(nil)
	case n.local:
		project, err := ninja.Open(n.options, n)
		if err != nil {
			return err
		}
		return withLocalCluster(ctx, &n.console, nil, func(farm *client.Client) error {
			n.clock.lap("start")
			return n.build(ctx, project, farm)
		})
	case os.Getenv(configVariable) == "":
		n.Note(configVariable + " is not set. With no cluster, every edge that is due runs on this machine.")
		return build(nil)
	}
	dismiss := func() {}
	defer func() { dismiss() }()
	n.options.Accepted = func(id string) { dismiss = n.watchForKill(id) }
	return withClient(n.stderr, build) // connecting comes first, so that the handshakes overlap with the loading
}

func (n *ninjaCommand) runOffline() error {
	if n.recipe != "" && offline.InStep() { // it may write the manifest again
		if err := offline.TryConfiguring(); err != nil {
			return err
		}
	}
	project, err := ninja.Open(n.options, n)
	switch {
	case err != nil:
		return err
	case n.recipe != "":
		return project.WriteRecipe(n.recipe, n.together)
	}
	due, err := project.DryRun()
	if due == 0 && err == nil {
		n.print("ninja: no work to do.") // Meson looks for these words
	}
	return err
}

func (n *ninjaCommand) build(ctx context.Context, project *ninja.Project, farm *client.Client) error {
	outcome, err := project.Build(ctx, farm)
	if refusal, refused := errors.AsType[*client.RefusedError](err); refused {
		return n.refused(refusal)
	} else if err != nil {
		return orInterrupted(ctx, err)
	}
	n.noteTimings()
	if n.erase(); n.json {
		build := toBuildJSON(outcome.ID, &client.Result{Outputs: outcome.Outputs, Failure: outcome.Failure})
		n.printJSON(struct {
			buildJSON
			Unverified []string `json:"unverified,omitempty"`
		}{build, outcome.Unverified})
	}
	switch failure := outcome.Failure; {
	case failure == nil:
	case outcome.Position.File == "":
		return errors.New(describeFailure(outcome.ID, failure))
	case failure.Name == step.StepFailed:
		return fmt.Errorf("build stopped: %s failed (%s)", safe.Name(failure.Step), outcome.Position)
	case failure.Name == ninja.Stale || failure.Name == ninja.Unverified:
		return fmt.Errorf("build stopped: %s is %s (%s)", safe.Name(failure.Step), failure.Name, outcome.Position)
	default:
		return fmt.Errorf("build stopped: %s failed with %s (%s)", safe.Name(failure.Step), failure.Name, outcome.Position)
	}
	if err := n.flush(); err != nil {
		return err
	}
	if !n.quiet && (!n.json || n.terminal != nil) {
		n.notef("%s succeeded after %.2f s: %s, %d up to date, %d cached, %d ran on the cluster, %d on this machine.",
			strings.TrimSpace("Build "+outcome.ID), time.Since(n.clock.start).Seconds(),
			count(int64(outcome.UpToDate+outcome.Ran+outcome.Cached+outcome.Here), "edge"), outcome.UpToDate, outcome.Cached, outcome.Ran, outcome.Here)
	}
	return nil
}
