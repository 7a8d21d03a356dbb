package cli

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/cli/heap"
	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/filetree"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

type buildCommand struct {
	watcher
	options   client.Options
	detach    bool
	again     bool
	fetchFrom []string // for a local cluster
	// resubmitted keeps a cache that goes on losing sources from causing builds without end.
	resubmitted bool
}

func newBuildCommand() *cobra.Command {
	var b buildCommand
	command := &cobra.Command{
		Use:   "build FILE[^NAME]",
		Short: "Build a recipe's outputs",
		Long: `Seal a recipe, upload its sources, submit it and wait for the result.

All of the recipe's outputs are built, or only NAME. Write a ^ in FILE as ^^.
For a recipe of 'quarry init', NAME may be any target of the project, or install.
Once accepted, a build goes on without this command, unless it is --local.

FILE may be a sealed recipe, as -o and 'quarry cat' write one, if the cluster still holds all that it refers to.`,
		Example: `  quarry build build.json -o out
  quarry build build.json^app --detach --key "$COMMIT" --json
  quarry build --local build.json`,
		Args: exactly("FILE"),
		RunE: b.console.run(b.run),
	}
	b.addBuildFlags(command)
	return command
}

func (b *buildCommand) addBuildFlags(command *cobra.Command) {
	b.addFlags(command)
	flags := command.Flags()
	// Frees the caller while the build runs. Off, since exit code 0 then says only that it was accepted. Turn it on in
	// a script that waits later. Unmeasured; no journal entry.
	flags.BoolVar(&b.detach, "detach", false, "return once the build is accepted")
	// Needs no cluster. Off, since nobody else shares the results or lends builders. Turn it on to try Quarry, or
	// offline. The gain is unmeasured; see journal/local-cluster.md and journal/bugs/local-hangs.md.
	flags.BoolVar(&b.local, "local", false, "start a cluster on this machine for this command; its data is kept")
	addFetchFromFlag(command, &b.fetchFrom)
	flags.StringVar(&b.options.Key, "key", "", "repeating `KEY` gives the same build instead of a new one")
	// Lets a retried job try again. Off, since a repeated key then no longer gives one verdict. Turn it on in CI.
	// See journal/building-again.md.
	flags.BoolVar(&b.again, "again", false, "with --key, start a new build if the key's has failed or was cancelled")
	// Reports many failures in one build. Off, since a build that is bound to fail then holds slots, and ends later.
	// Turn it on where one report should list all, as in a nightly build. The gain is unmeasured; see
	// journal/bugs/keep-going.md.
	flags.BoolVar(&b.options.KeepGoing, "keep-going", false, "after a failure, go on with all that does not depend on it")
	flags.StringVar(&b.options.Supersede, "supersede", "", "cancel your earlier unfinished builds of `GROUP`")
	const retain = "keep the build, and what only it needs, for this `DURATION` if that is less than the retention time"
	flags.Func("retain", retain, func(text string) (err error) {
		if b.options.Retain, err = cluster.ParseDuration(text); err != nil || b.options.Retain < time.Second {
			return errors.New("it must be a second or more, such as 90m, 36h or 2d")
		}
		return nil
	})
	// Spares everyone a full rebuild when an upgrade changes the builders. Off, since few builders may be new.
	// Turn it on for one build of the trunk during an upgrade. See journal/upgrades.md.
	flags.BoolVar(&b.options.Canary, "canary", false, "during an upgrade, run on the builders of the new release")
	addSubmitFlags(command, &b.options)
}

func addFetchFromFlag(command *cobra.Command, prefixes *[]string) {
	// Lets fetch steps download. Off, since every user could then have builders read those URLs. Name each mirror
	// that recipes need. Unmeasured; see journal/fetching.md.
	command.Flags().StringArrayVar(prefixes, "fetch-from", nil, "let fetch steps download from the URLs below `PREFIX`")
}

func addSubmitFlags(command *cobra.Command, options *client.Options) {
	flags := command.Flags()
	flags.StringArrayVar(&options.Labels, "label", nil, "give the build the label `KEY=VALUE`, for 'quarry builds'")
	flags.StringVar(&options.User, "user", "", "build for `USER`, if the credential may act for others")
	flags.Func("priority", "the build's `PRIORITY`: urgent, normal (the default) or batch", func(word string) (err error) {
		options.Priority, err = wire.ParsePriority(word)
		return err
	})
	// Finds steps that do not repeat, and wrong entries. Off, since every step then runs, as in a cold build. Turn it
	// on for a new recipe, or a result in doubt. The gain is unmeasured; see journal/bugs/check-differences.md.
	flags.BoolVar(&options.Check, "check", false, "run steps that are in the trace once more, and compare")
	// Gives a quick answer under overload. Off, since waiting gets the build accepted. Turn it on in a caller that has
	// its own retries. The gain is unmeasured; see journal/evaluation-shares.md for when builds are refused.
	flags.BoolVar(&options.NoRetry, "no-retry", false, "exit with 75 instead of waiting if the cluster is overloaded")
}

func (b *buildCommand) run(command *cobra.Command, args []string) error {
	ctx := command.Context()
	source, err := b.openSource(args[0])
	if err == nil {
		source.Text, err = b.forTarget(source.Text)
	}
	if err != nil {
		return err
	}
	return b.connect(ctx, source, func(farm *client.Client, sealed *client.Sealed) error {
		id, result, err := b.build(ctx, farm, sealed)
		if result == nil {
			return err
		}
		return b.conclude(ctx, farm, id, result)
	})
}

// connect checks the flags, seals a source, and has work build it.
func (b *buildCommand) connect(
	ctx context.Context, source client.Source, work func(*client.Client, *client.Sealed) error,
) error {
	b.heedLosses(ctx)
	b.hearsFailures = b.options.KeepGoing
	switch badLabel := wire.CheckLabels(b.options.Labels); {
	case badLabel != nil:
		return usageErrorf("--label: %w", badLabel)
	case b.detach && (b.reportsDir != "" || b.eventsFile != "" || b.cancelOnExit):
		return usageErrorf("--detach cannot go with --reports, --events or --cancel-on-exit; give those to 'quarry wait'")
	case b.again && b.options.Key == "":
		return usageErrorf("--again goes only with --key; without a key, every command starts a new build")
	case len(b.fetchFrom) > 0 && !b.local:
		return usageErrorf("--fetch-from goes only with --local; an admin sets a cluster's with 'quarry cluster fetch-from'")
	case b.detach && b.local:
		return usageErrorf("--detach cannot go with --local, whose cluster stops with the command")
	case b.detach && b.outputDir != "":
		return usageErrorf("--detach cannot go with -o; fetch the outputs with 'quarry wait ID -o DIR'")
	}
	if err := b.begin(); err != nil {
		return err
	}
	defer func() { _ = b.openEvents(ctx) }() // a command that fails early must not leave the last build's events
	if b.local {
		// Sealing comes first here, so that a broken recipe starts no cluster.
		sealed, err := b.seal(ctx, source, client.Seal)
		if err != nil {
			return err
		}
		return withLocalCluster(ctx, &b.console, b.fetchFrom, func(farm *client.Client) error {
			b.clock.lap("start")
			return work(farm, sealed)
		})
	}
	return withClient(b.stderr, func(farm *client.Client) error {
		seal := client.Seal
		if b.isFinal() {
			seal = func(ctx context.Context, source client.Source) (*client.Sealed, error) {
				return farm.SealFinal(ctx, source, b.options)
			}
		}
		sealed, err := b.seal(ctx, source, seal)
		if err != nil {
			return err
		}
		return work(farm, sealed)
	})
}

func (b *buildCommand) isFinal() bool { return b.detach || b.options.Key != "" }

func (b *buildCommand) seal(
	ctx context.Context, source client.Source, seal func(context.Context, client.Source) (*client.Sealed, error),
) (*client.Sealed, error) {
	b.draw("hashing sources")
	sealed, err := seal(ctx, source)
	if b.disk.Sealed = sealed; err == nil {
		err = b.openEvents(ctx)
	}
	if err != nil {
		return nil, b.notAccepted(ctx, err)
	}
	b.clock.lap("seal")
	heap.ReleaseGarbage()
	if b.outputDir != "" {
		for _, name := range sealed.Outputs {
			if err := filetree.CheckName(name); err != nil {
				return nil, usageErrorf("-o cannot write every output: %w", err)
			}
		}
		if err := b.disk.CheckOutputs(b.outputDir); err != nil {
			return nil, err
		}
	}
	return sealed, nil
}

// build returns no result after an error, or if it detaches.
func (b *buildCommand) build(
	ctx context.Context, farm *client.Client, sealed *client.Sealed,
) (string, *client.Result, error) {
	b.draw("uploading")
	b.options.Refused, b.options.Final = b.noteRefusal, b.isFinal()
	if b.options.Waits = !b.detach; b.again {
		b.options.Again = rand.Uint64() | 1
	}
	b.options.Uploaded = func() { b.clock.lap("upload") }
	id, err := farm.Submit(ctx, sealed, b.options)
	if unknown, sent := errors.AsType[*client.UnknownFateError](err); sent && b.cancelOnExit && ctx.Err() != nil {
		if b.cancelUnanswered(ctx, farm, sealed, unknown.Key) {
			return "", nil, fmt.Errorf("%w; the build is cancelled", errInterrupted)
		}
	}
	if err != nil {
		return "", nil, b.notAccepted(ctx, err)
	}
	b.clock.lap("accept")
	if page := farm.PageOf(id); page != "" {
		b.notef("%s", page)
	}
	if b.detach {
		b.noteTimings()
		if b.erase(); b.json {
			b.printJSON(toBuildJSON(id, nil).withPage(farm))
		} else {
			b.printRow(id)
		}
		return id, nil, nil
	}
	result, err := b.await(ctx, farm, id)
	if err != nil {
		if b.json && !b.local {
			b.printJSON(toBuildJSON(id, nil).withPage(farm))
		}
		return id, nil, err
	}
	if result.Failure != nil && result.Failure.Name == step.CacheUnavailable {
		b.draw("restoring lost sources")
		switch restored, err := farm.Restore(ctx, sealed); {
		case err != nil:
			b.notef("The sources could not be uploaded again: %v", err)
		case restored && (b.options.Key == "" || b.again) && !b.resubmitted:
			b.notef("Build %s failed because the cache lacked sources. They are there now; building again.", id)
			b.resubmitted = true
			return b.build(ctx, farm, sealed)
		case restored:
			b.notef("The sources are in the cache again, so another build may succeed.")
		}
	}
	b.printWarnings(ctx, farm, id, result)
	return id, result, nil
}

// cancelUnanswered repeats a submission, which is the only way to be sure of its fate, and cancels that build.
func (b *buildCommand) cancelUnanswered(ctx context.Context, farm *client.Client, sealed *client.Sealed, key string) bool {
	ctx, stop := context.WithTimeout(context.WithoutCancel(ctx), cancelPatience)
	defer stop()
	b.options.Key, b.options.NoRetry, b.options.Waits = key, true, false
	id, err := farm.Submit(ctx, sealed, b.options)
	return err == nil && b.cancel(ctx, farm, id)
}

// notAccepted says what became of a submission that got no id.
func (b *buildCommand) notAccepted(ctx context.Context, err error) error {
	if refusal, ok := errors.AsType[*client.RefusedError](err); ok {
		return b.refused(refusal)
	}
	if unknown, ok := errors.AsType[*client.UnknownFateError](err); ok {
		return fmt.Errorf("%w\nThe build was sent, and may or may not have been accepted.\n"+
			"To get that build and no second one, repeat the command with --key %q", orInterrupted(ctx, err), unknown.Key)
	}
	if ctx.Err() != nil {
		return fmt.Errorf("%w before the build was accepted; nothing will run", errInterrupted)
	}
	return err
}
