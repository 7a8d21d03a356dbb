package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/recipe"
)

type putJSON struct {
	Reference string `json:"reference"`
	Digest    string `json:"digest"`
}

func newPutCommand() *cobra.Command {
	var c console
	command := &cobra.Command{
		Use:   "put PATH",
		Short: "Store a file, a directory or an image, and print a reference for recipes",
		Long: `Store a file or a directory, and print a reference that recipes can use in place of a local path.

In a git checkout, a directory leaves out what git ignores and does not track. An ignored PATH is taken whole.
With oci:DIR or oci:DIR:TAG, it stores the root of an image from an OCI image layout.
The content is kept for the retention time after this, or after the last build that names it. See also 'quarry pin'.`,
		Example: `  quarry put /opt/toolchain
  quarry pin toolchain "$(quarry put oci:images:gcc-14)"`,
		Args: exactly("PATH"),
		RunE: c.runWithClient(func(ctx context.Context, farm *client.Client, args []string) error {
			if args[0] == "" {
				return usageErrorf("PATH is empty")
			}
			c.draw("storing")
			node, leftOut, err := farm.Put(ctx, args[0])
			if c.erase(); err != nil {
				return orInterrupted(ctx, err)
			} else if c.json {
				c.printJSON(putJSON{recipe.FormatStored(node), node.Digest.String()})
			} else {
				c.printRow(recipe.FormatStored(node))
			}
			if len(leftOut) > 0 {
				c.notef("%s", describeLeftOut(leftOut, ""))
			}
			return nil
		}),
	}
	c.addFlag(command)
	return command
}
