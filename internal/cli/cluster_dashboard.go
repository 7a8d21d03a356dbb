//go:build linux && !portable

package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/client"
)

func newNameDashboardCommand() *cobra.Command {
	var c console
	command := &cobra.Command{
		Use:   "dashboard [URL]",
		Short: "Name the company's dashboard, so that each build prints a link",
		Long: `Name the address at which people open the company's dashboard. 'quarry build' then prints a link to
each build's page. With no URL, it prints none. 'quarry dashboard --url' serves the pages.`,
		Example: `  quarry cluster dashboard https://quarry.example.com/`,
		Args:    cobra.MaximumNArgs(1),
		RunE: c.runWithClient(func(ctx context.Context, farm *client.Client, args []string) error {
			address := append(args, "")[0]
			switch err := farm.SetDashboard(ctx, address); {
			case err != nil:
				return err
			case c.json:
				c.printJSON(urlJSON{address})
			case address == "":
				c.printRow("Builds print no link.")
			default:
				c.printLine("Builds print a link to their page at %s.", address)
			}
			return nil
		}),
	}
	c.addFlag(command)
	return command
}
