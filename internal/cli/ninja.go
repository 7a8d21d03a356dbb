package cli

import "github.com/spf13/cobra"

// newNinjaCommand keeps the name for a front end to build.ninja, and says what to use until there is one.
func newNinjaCommand() *cobra.Command {
	return &cobra.Command{
		Use:                "ninja",
		Hidden:             true,
		DisableFlagParsing: true,
		RunE: func(*cobra.Command, []string) error {
			return usageErrorf("this version cannot build from build.ninja; write a recipe, and see 'quarry build --help'")
		},
	}
}
