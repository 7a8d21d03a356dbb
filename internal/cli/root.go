// Package cli is the quarry command: its arguments, its output and its exit codes.
package cli

import (
	"context"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/version"
)

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "quarry",
		Short: "Run builds on a cluster, each distinct step once",
		Long: `Quarry runs builds on a cluster, each distinct step once.

Commands find the cluster, and their credential, in the file that QUARRY_CONFIG names.`,
		Example: `  quarry build --local build.json -o out

  quarry up --dir /tmp/farm &
  export QUARRY_CONFIG=/tmp/farm/client.json
  quarry build build.json^app -o out`,
		Version:       version.Own().String(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.AddCommand(
		newBuildCommand(),
		newWaitCommand(),
		newCancelCommand(),
		newBuildsCommand(),
		newStepsCommand(),
		newWhyCommand(),
		newTimelineCommand(),
		newCompareCommand(),
		newFlakyCommand(),
		newUsageCommand(),
		newLogsCommand(),
		newGetCommand(),
		newBazelrcCommand(),
		newGocacheprogCommand(),
		newPutCommand(),
		newVendorCommand(),
		newLayOutCommand(),
		newPinCommand(),
		newUnpinCommand(),
		newPinsCommand(),
		newAttestCommand(),
		newTraceCommand(),
		newConflictsCommand(),
		newCatCommand(),
		newStatusCommand(),
		newDashboardCommand(),
		newJoinCommand(),
		newRenewCommand(),
	)
	root.AddCommand(linuxCommands()...)
	return root
}

// Main runs the command that the process was started with, and returns its exit
// code. The first SIGINT or SIGTERM cancels the command's context, and another, a
// second later, ends the process.
func Main() int {
	args := os.Args[1:]
	if filepath.Base(os.Args[0]) == "ninja" { // a link by that name stands in for ninja
		args = append([]string{"ninja"}, args...)
	}
	if len(args) > 0 && args[0] == "ninja" {
		if code, handled := leaveToNinja(args[1:], os.Stdout, os.Stderr); handled {
			return code
		}
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	// Not at once: timeout(1), for one, signals both a process and its group.
	context.AfterFunc(ctx, func() { time.AfterFunc(time.Second, stop) })
	return run(ctx, args, os.Stdout, os.Stderr)
}

func run(ctx context.Context, args []string, stdout, stderr io.Writer) int {
	ctx, stop := interruptible(ctx)
	defer stop()
	root := newRootCommand()
	root.SetArgs(args)
	root.SetOut(stdout)
	root.SetErr(stderr)
	started := false
	noteStart(root, &started)
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	if !started {
		err = usageErrorf("%w\nSee '%s --help'.", err, command.CommandPath())
	}
	return report(newOutlet(ctx, stderr), err)
}

// noteStart tells cobra's own errors, which are all about usage, from a command's.
func noteStart(command *cobra.Command, started *bool) {
	if runE := command.RunE; runE != nil {
		command.RunE = func(command *cobra.Command, args []string) error {
			*started = true
			return runE(command, args)
		}
	}
	for _, child := range command.Commands() {
		noteStart(child, started)
	}
}
