package cli

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/client/gocacheprog"
	"github.com/quarrylabs/quarry/internal/safe"
)

func newGocacheprogCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "gocacheprog",
		Short: "Let the go command share its build cache through the cluster",
		Long: `Serve the go command as its build cache. The cluster needs a gateway.

Only packages of pure Go are shared. Every user reads them, and only the roles ci and admin write them.`,
		Example: `  GOCACHEPROG='quarry gocacheprog' go test -trimpath ./...`,
		Args:    exactly(),
		RunE: func(command *cobra.Command, _ []string) error {
			caches, err := os.UserCacheDir()
			if native := os.Getenv("GOCACHE"); err != nil && filepath.IsAbs(native) { // a service may have no home
				caches = native
			} else if err != nil {
				return usageErrorf("%w", err)
			}
			warn := func(err error) {
				if errors.Is(err, gocacheprog.ErrKeptBack) {
					command.PrintErrln("quarry:", safe.Text(err.Error()))
				} else if command.Context().Err() == nil {
					command.PrintErrln("quarry: Go goes on without the shared cache:", safe.Text(err.Error()))
				}
			}
			dirs := gocacheprog.Dirs{Copies: filepath.Join(caches, "quarry", "go-1"), Native: os.Getenv("GOCACHE")}
			if !filepath.IsAbs(dirs.Native) { // the go command sets it
				dirs.Native = filepath.Join(caches, "go-build")
			}
			served := false
			serve := func(farm *client.Client) error {
				served = true
				return gocacheprog.Serve(command.Context(), farm, dirs, command.InOrStdin(), command.OutOrStdout(), warn)
			}
			if err = withClient(notesOf(command), serve); !served {
				warn(err)
				err = serve(nil)
			}
			if errors.Is(err, gocacheprog.ErrProtocol) {
				return usageErrorf("%w", err)
			}
			return err
		},
	}
}
