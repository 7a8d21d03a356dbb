//go:build linux && !portable

package cli

import (
	"cmp"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/project"
	"github.com/quarrylabs/quarry/internal/project/goal"
)

func newCompdbCommand() *cobra.Command {
	var b buildCommand
	var file string
	command := &cobra.Command{
		Use:   "compdb [FILE]",
		Short: "Write compile_commands.json for your editor",
		Long: `Write the compile_commands.json of a CMake or Meson project, with the paths of this machine.

FILE is a recipe of 'quarry init', by default build.json. The project's generated headers
are built, and kept in your cache directory. Run it again when those or the flags change.`,
		Example: `  quarry compdb
  quarry compdb release.json -o ../release/compile_commands.json`,
		Args: cobra.MaximumNArgs(1),
		RunE: b.console.run(func(command *cobra.Command, args []string) error {
			ctx, g := command.Context(), goal.Goal{Kind: goal.Headers}
			source, err := b.openProject(args)
			if err != nil {
				return err
			} else if b.project.IsGo || source.Output != nil {
				return usageErrorf("give the recipe of a CMake or Meson project, with no target")
			}
			source.Text, file = b.project.ForTree(g), cmp.Or(file, filepath.Join(b.project.Dir, "compile_commands.json"))
			return b.buildCopy(ctx, source, func(store content.Store, outputs []content.Entry) error {
				here, err := b.project.Copy(ctx, store, g, outputs)
				if err != nil {
					return err
				}
				text, compiles, err := here.CompileCommands()
				if err == nil {
					kind := client.FileKind{Flag: "compdb", Mode: 0o666, Recognise: project.IsCompileCommands}
					err = b.disk.WriteFile(ctx, kind, file, text)
				}
				if err == nil {
					b.notef("Wrote %s, with %s.", file, count(int64(compiles), "compile"))
				}
				return err
			})
		}),
	}
	b.addCopyFlags(command)
	command.Flags().StringVarP(&file, "output", "o", "", "write to `PATH`, and not into the project")
	return command
}
