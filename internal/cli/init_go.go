//go:build linux && !portable

package cli

import (
	"context"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/gobuild"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

func (c *initCommand) goRecipe(ctx context.Context, targets, flags []string) (*gobuild.Recipe, error) {
	var uploadErr error
	whole, err := gobuild.Setup(ctx, gobuild.Request{
		Dir: c.dir, Targets: targets, Flags: flags, Platform: c.platform, Image: c.image,
		Locate: func(goroot string) (reference string, _ error) {
			resolved, _ := filepath.EvalSymlinks(goroot) // go has just run from there
			if c.uploadGo || c.image != "" || !step.Within(goroot, "/usr") || !step.Within(resolved, "/usr") {
				reference, uploadErr = c.upload(ctx, goroot)
			}
			return reference, uploadErr
		},
	})
	if err != nil && uploadErr == nil {
		return nil, usageErrorf("%w", err)
	}
	return whole, err
}

func (c *initCommand) upload(ctx context.Context, goroot string) (reference string, err error) {
	c.notef("Uploading your Go, from %s.", goroot)
	err = withClient(c.stderr, func(farm *client.Client) error {
		node, _, err := farm.Put(ctx, goroot)
		reference = recipe.FormatStored(node)
		return orInterrupted(ctx, err)
	})
	return reference, err
}

func newGoStepCommand() *cobra.Command {
	var options gobuild.Options
	cmd := &cobra.Command{
		Use:    gobuild.Verb + " survey|outline|plan|perform",
		Short:  "Do the work of a step that builds Go",
		Hidden: true,
		Args:   exactly("WORK"),
		RunE: func(cmd *cobra.Command, args []string) error {
			if here, _ := filepath.Abs("."); here != step.DefaultDir { // without its path, it is refused
				return usageErrorf("this works only in a step of a recipe that \"quarry init\" has written")
			}
			switch args[0] {
			case "survey":
				return gobuild.Survey(options)
			case "outline":
				return gobuild.Outline()
			case "plan":
				return gobuild.Plan(cmd.Context(), options)
			case "perform":
				return gobuild.Perform()
			}
			return usageErrorf("unknown work %q", args[0])
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&options.Dir, "dir", ".", "the project is in `DIR`, below the sources")
	flags.StringVar(&options.Version, "go", "", "fail unless go has this `VERSION`")
	flags.StringVar(&options.Platform, "platform", "", "run steps on the builders of the platform `NAME`")
	flags.StringVar(&options.Name, "name", "", "offer a program at the top of the project as `NAME`")
	flags.StringVar(&options.Choice, "choice", "", "choose among the tests by this `JSON`, and have them leave reports")
	flags.BoolVar(&options.Tests, "tests", false, "plan the tests, and not the programs")
	return cmd
}
