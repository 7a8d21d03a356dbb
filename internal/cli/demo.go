//go:build linux && !portable

package cli

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/demo"
	"github.com/quarrylabs/quarry/internal/fakerepo/plan"
	"github.com/quarrylabs/quarry/internal/fakerepo/toolchain"
)

func newDemoCommand() *cobra.Command {
	var steps int
	command := &cobra.Command{
		Use:   "demo",
		Short: "Watch a cluster build a fake monorepo",
		Long: `Start a cluster on this machine and build a fake monorepo four times: cold, again
unchanged, after an edit of a comment, and after a real edit. It shows what ran each
time and why. It needs nothing but this program, and leaves nothing behind.`,
		Example: `  quarry demo
  quarry demo --steps 5000`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if steps < 1 || steps > demo.MaxSteps {
				return usageErrorf("--steps must be from 1 to %d", demo.MaxSteps)
			}
			program, err := os.Executable()
			if err != nil {
				return err
			}
			return demo.Run(command.Context(), command.OutOrStdout(), program, steps)
		},
	}
	command.Flags().IntVar(&steps, "steps", demo.DefaultSteps, "about how many steps the build has")
	return command
}

// newFakeToolchainCommand lets this program serve as the demo's compiler, so the demo needs no other.
func newFakeToolchainCommand() *cobra.Command {
	return &cobra.Command{
		Use:     plan.ToolWord + " VERB ...",
		Short:   "Run one step of the demo's fake monorepo",
		Example: "  quarry " + plan.ToolWord + " configure",
		Hidden:  true,
		RunE:    func(_ *cobra.Command, args []string) error { return toolchain.Run(".", args) },
	}
}
