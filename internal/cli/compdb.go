//go:build linux && !portable

package cli

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/goal"
	"github.com/quarrylabs/quarry/internal/project"
)

type compdbCommand struct {
	buildCommand
	file string
}

func newCompdbCommand() *cobra.Command {
	var c compdbCommand
	command := &cobra.Command{
		Use:   "compdb [FILE]",
		Short: "Write compile_commands.json for your editor",
		Long: `Write the compile_commands.json of a CMake or Meson project, with the paths of this machine.

FILE is a recipe of 'quarry init', by default build.json. The project's generated headers
are built, and kept in your cache directory. Run it again when those or the flags change.`,
		Example: `  quarry compdb
  quarry compdb release.json -o ../release/compile_commands.json`,
		Args: cobra.MaximumNArgs(1),
		RunE: c.console.run(c.run),
	}
	c.addCopyFlags(command)
	command.Flags().StringVarP(&c.file, "output", "o", "", "write to `PATH`, and not into the project")
	return command
}

func (c *compdbCommand) run(command *cobra.Command, args []string) error {
	ctx, g := command.Context(), goal.Goal{Kind: goal.Headers}
	source, err := c.openProject(args)
	if err != nil {
		return err
	} else if c.project.IsGo || source.Output != nil {
		return usageErrorf("give the recipe of a CMake or Meson project, with no target")
	}
	source.Text, c.options.KeepGoing = c.project.ForTree(g), true
	return c.connect(ctx, source, func(farm *client.Client, sealed *client.Sealed) error {
		for { // an editor is needed most while the project does not build
			id, result, err := c.build(ctx, farm, sealed)
			if err != nil {
				return err
			} else if result.Failure == nil {
				return orInterrupted(ctx, c.write(ctx, farm, result))
			}
			known := len(g.Broken)
			for _, failure := range append(result.LaterFailures, result.Failure) {
				if c.project.IsEdge(failure.Step) && !slices.Contains(g.Broken, failure.Step) {
					g.Broken = append(g.Broken, failure.Step)
				}
			}
			if slices.Sort(g.Broken); len(g.Broken) == known || c.cancelled != nil {
				return c.conclude(ctx, farm, id, result)
			}
			c.notef("Leaving out the generated headers that need %s.", result.Failure.Step)
			if sealed, err = c.derive(ctx, sealed, c.project.ForTree(g)); err != nil {
				return err
			}
		}
	})
}

func (c *compdbCommand) write(ctx context.Context, farm *client.Client, result *client.Result) error {
	here, err := c.project.Copy(ctx, farm.Store(), goal.Goal{Kind: goal.Headers}, result.Outputs)
	if err != nil {
		return err
	}
	text, compiles, err := here.CompileCommands()
	if err != nil {
		return err
	}
	file := cmp.Or(c.file, filepath.Join(c.project.Dir, "compile_commands.json"))
	kind := client.FileKind{Flag: "compdb", Mode: 0o666, Recognise: project.IsCompileCommands}
	if err := os.MkdirAll(filepath.Dir(file), 0o777); err != nil {
		return err
	} else if err := c.disk.WriteFile(ctx, kind, file, text); err != nil {
		return err
	}
	c.noteTimings()
	c.notef("Wrote %s, with %s.", file, count(int64(compiles), "compile"))
	return nil
}
