package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/content"
)

// exactly accepts one argument for each of names.
func exactly(names ...string) cobra.PositionalArgs {
	return func(_ *cobra.Command, args []string) error {
		switch {
		case len(args) < len(names):
			return fmt.Errorf("%s is missing", names[len(args)])
		case len(args) > len(names):
			return fmt.Errorf("unexpected argument %q", args[len(names)])
		}
		return nil
	}
}

// buildID accepts the id of a build.
func buildID(command *cobra.Command, args []string) error {
	if err := exactly("ID")(command, args); err != nil {
		return err
	}
	return client.CheckID(args[0])
}

// digestInto accepts a digest, and stores it.
func digestInto(digest *content.Digest, name string) cobra.PositionalArgs {
	return func(command *cobra.Command, args []string) (err error) {
		if err = exactly(name)(command, args); err == nil {
			*digest, err = content.ParseDigest(args[0])
		}
		return err
	}
}
