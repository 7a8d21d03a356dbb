package cli

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/vendoring"
)

func newVendorCommand() *cobra.Command {
	var options vendoring.Options
	command := &cobra.Command{
		Use:   "vendor LOCKFILE --recipe FILE",
		Short: "Turn a lock file into a recipe of fetch steps",
		Long: `Write a recipe that fetches all that a go.sum, a package-lock.json or a Cargo.lock lists.
Run it in a generator, so that a change of the lock file changes the build.

The recipe's output "out" is a directory from which that tool builds offline: Go's or Cargo's
vendor directory, or npm's cache. A go.sum needs its go.mod beside it, and heeds GOPROXY.`,
		Example: `  quarry vendor package-lock.json --recipe fetches.json
  quarry vendor go.sum --recipe fetches.json --mirror https://mirror.example.com/go`,
		Args: exactly("LOCKFILE"),
		RunE: func(_ *cobra.Command, args []string) (err error) {
			options.LockFile, options.GoProxy = args[0], os.Getenv("GOPROXY")
			if options.Program, err = os.Executable(); err != nil {
				return err
			}
			if err := vendoring.Write(options); err != nil {
				return usageErrorf("%w", err)
			}
			return nil
		},
	}
	command.Flags().StringVar(&options.RecipeFile, "recipe", "", "the `FILE` to write")
	command.Flags().StringArrayVar(&options.Mirrors, "mirror", nil, "ask the registry at `URL` first")
	cobra.CheckErr(command.MarkFlagRequired("recipe"))
	return command
}

func newLayOutCommand() *cobra.Command {
	return &cobra.Command{
		Use: vendoring.LayOutCommand, Hidden: true, Args: exactly(),
		RunE: func(*cobra.Command, []string) error { return vendoring.LayOutGo() },
	}
}
