//go:build linux && !portable

package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/mirror"
)

type fetchFromJSON struct {
	Prefixes []string `json:"fetch_from"`
}

func newFetchFromCommand() *cobra.Command {
	var c console
	command := &cobra.Command{
		Use:   "fetch-from [PREFIX...]",
		Short: "Set the URLs from which fetch steps may download",
		Long: `Replace the list of prefixes below which fetch steps may download. With none, they may download nothing.

Builders make these requests from their own network, so allow only servers that every user may read.
A download that has begun goes on under the old list. 'quarry status' shows the list.`,
		Example: `  quarry cluster fetch-from https://mirror.example.com/npm/ https://mirror.example.com/go/`,
		RunE: c.runWithClient(func(ctx context.Context, farm *client.Client, prefixes []string) error {
			if _, err := mirror.ParsePrefixes(prefixes); err != nil {
				return usageErrorf("%w", err)
			}
			switch err := farm.SetFetchFrom(ctx, prefixes); {
			case err != nil:
				return err
			case c.json:
				c.printJSON(fetchFromJSON{append([]string{}, prefixes...)})
			default:
				c.printRow("Fetch steps may download from " + count(int64(len(prefixes)), "place") + ".")
			}
			return nil
		}),
	}
	c.addFlag(command)
	return command
}
