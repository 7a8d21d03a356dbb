//go:build linux && !portable

package cli

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/kballard/go-shellquote"
	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/goal"
	"github.com/quarrylabs/quarry/internal/project"
)

type runCommand struct {
	buildCommand
	gdb   bool
	under string
}

func newRunCommand() *cobra.Command {
	var r runCommand
	command := &cobra.Command{
		Use:   "run FILE^TARGET [-- ARGUMENT...]",
		Short: "Build a program, and run it here",
		Long: `Build a program on the cluster, and run it on this machine, in this directory.

It finds the project's shared libraries, and the other files of its build directory.
The exit code is the program's, or that of 'quarry build' if it could not be built.`,
		Example: `  quarry run build.json^app -- --port 8080
  quarry run --gdb build.json^app
  quarry run --under 'valgrind -q' build.json^app`,
		Args: func(command *cobra.Command, args []string) error {
			if dash := command.ArgsLenAtDash(); dash >= 0 {
				args = args[:dash]
			}
			return exactly("FILE^TARGET")(command, args)
		},
		RunE: r.console.run(r.run),
	}
	r.addCopyFlags(command)
	// Debugs the program. Off, since it then waits for commands. Unmeasured; see journal/daily-work.md.
	command.Flags().BoolVar(&r.gdb, "gdb", false, "start the program in gdb, which then finds your sources")
	command.Flags().StringVar(&r.under, "under", "", "put the words of `COMMAND` before the program")
	command.MarkFlagsMutuallyExclusive("gdb", "under")
	return command
}

// addCopyFlags adds those of "build" that make sense for a command which needs the result here.
func (b *buildCommand) addCopyFlags(command *cobra.Command) {
	all := new(cobra.Command)
	b.addBuildFlags(all)
	for _, name := range []string{
		"local", "fetch-from", "keep-going", "supersede", "retain", "label", "user", "priority", "no-retry",
		"cancel-on-exit", "timings",
	} {
		command.Flags().AddFlag(all.Flags().Lookup(name))
	}
}

// buildCopy builds a source, and has bring copy its outputs to this machine. It prints nothing on standard output.
func (b *buildCommand) buildCopy(
	ctx context.Context, source client.Source, bring func(content.Store, []content.Entry) error,
) error {
	return b.connect(ctx, source, func(farm *client.Client, sealed *client.Sealed) error {
		id, result, err := b.build(ctx, farm, sealed)
		if err != nil {
			return err
		} else if result.Failure != nil || b.cancelled != nil {
			return b.conclude(ctx, farm, id, result)
		}
		b.draw("downloading")
		err = bring(farm.Store(), result.Outputs)
		b.clock.lap("download")
		b.noteTimings()
		b.erase()
		return orInterrupted(ctx, err)
	})
}

func (r *runCommand) run(command *cobra.Command, args []string) error {
	ctx := command.Context()
	source, err := r.openSource(args[0])
	if err != nil {
		return err
	} else if source.Output == nil && r.project == nil && filepath.Ext(source.File) != ".json" {
		return usageErrorf("name the recipe too, as in %s^%s", defaultRecipe, source.File)
	} else if source.Output == nil || *source.Output == "" {
		return usageErrorf("name the program, as in %s^app", source.File)
	}
	words, err := shellquote.Split(r.under)
	if err != nil {
		return usageErrorf("--under: %w", err)
	}
	here, err := r.bring(ctx, source)
	if err != nil {
		return err
	}
	program := here.Locate(here.File)
	if !here.IsProgram() {
		return usageErrorf("%s is built, but it is no program", *source.Output)
	}
	if r.gdb {
		words = []string{"gdb", "-q"}
		for _, line := range r.project.DebuggerCommands(here) {
			words = append(words, "-iex", line)
		}
		words = append(words, "--args")
	}
	words = slices.Concat(words, []string{program}, args[1:])
	file, err := exec.LookPath(words[0])
	if err == nil {
		err = syscall.Exec(file, words, os.Environ()) // so its signals and its exit are its own
	}
	return fmt.Errorf("cannot start %s: %w", words[0], err)
}

func (r *runCommand) bring(ctx context.Context, source client.Source) (here *project.Copy, err error) {
	name := *source.Output
	if r.project != nil && !r.project.IsGo {
		g := goal.Goal{Kind: goal.Target, Target: r.target}
		source.Text, source.Output = r.project.ForTree(g), nil
		err = r.buildCopy(ctx, source, func(store content.Store, outputs []content.Entry) (err error) {
			here, err = r.project.Copy(ctx, store, g, outputs)
			return err
		})
		return here, err
	} else if source.Text, err = r.forTarget(source.Text); err != nil {
		return nil, err
	}
	err = r.buildCopy(ctx, source, func(store content.Store, outputs []content.Entry) (err error) {
		if !outputs[0].Executable {
			return usageErrorf("%s is built, but it is no program", name)
		}
		here, err = r.project.CopyProgram(ctx, store, source.File, outputs[0])
		return err
	})
	return here, err
}
