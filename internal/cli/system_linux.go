//go:build !portable

package cli

import (
	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/ninja"
	"github.com/quarrylabs/quarry/internal/restore"
)

// linuxCommands returns the commands that the client for macOS refuses.
func linuxCommands() []*cobra.Command {
	return []*cobra.Command{
		newNinjaCommand(),
		newInitCommand(),
		newRunCommand(),
		newTestCommand(),
		newCompdbCommand(),
		newMesonCommand(),
		newGoStepCommand(),
		newReplayCommand(),
		newUpCommand(),
		newNodeCommand(),
		newClusterCommand(),
		newDemoCommand(),
		newFakeToolchainCommand(),
	}
}

// isLinuxUsageError reports whether one of those commands was given bad input.
func isLinuxUsageError(err error) bool {
	return isA[restore.Refusal](err) || isA[*ninja.InputError](err)
}
