//go:build !linux || portable

package cli

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/project"
)

func needsLinux(what string) error {
	return usageErrorf("%s needs Linux: this is the client for macOS, which only uses a running cluster", what)
}

func linuxCommands() (commands []*cobra.Command) {
	for _, name := range []string{"cluster", "compdb", "demo", "init", "meson", "ninja", "node", "replay", "run",
		"test", "up"} {
		commands = append(commands, &cobra.Command{
			Use: name, Short: "Only on Linux", Hidden: true, DisableFlagParsing: true,
			RunE: func(command *cobra.Command, _ []string) error { return needsLinux(command.CommandPath()) },
		})
	}
	return commands
}

func renewRecord(*project.Project) []byte { return nil }

func isLinuxUsageError(error) bool { return false }

func leaveToNinja(_ []string, _, _ io.Writer) (code int, handled bool) { return 0, false }

func withLocalCluster(context.Context, *console, []string, func(*client.Client) error) error {
	return needsLinux("--local")
}
