package cli

import (
	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/content"
)

func newCatCommand() *cobra.Command {
	var digest content.Digest
	return &cobra.Command{
		Use:   "cat DIGEST",
		Short: "Print stored bytes",
		Long: `Print stored bytes. Nothing is printed until all of them are verified, so a
large blob needs room in TMPDIR. It never builds.`,
		Example: `  quarry cat "$(quarry build build.json --json | jq -r .outputs.app.digest)" > app`,
		Args:    digestInto(&digest, "DIGEST"),
		RunE: func(command *cobra.Command, _ []string) error {
			return withClient(notesOf(command), func(farm *client.Client) error {
				ctx := command.Context()
				return orInterrupted(ctx, farm.Cat(ctx, digest, newOutlet(ctx, command.OutOrStdout())))
			})
		},
	}
}
