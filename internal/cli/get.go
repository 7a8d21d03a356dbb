package cli

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/filetree"
)

func newGetCommand() *cobra.Command {
	var c console
	var digest content.Digest
	var path, kind string
	errTaken := func() error { return usageErrorf("%s already exists, and get overwrites nothing", path) }
	command := &cobra.Command{
		Use:   "get DIGEST -o PATH",
		Short: "Fetch an output by its digest, as a file or a directory tree",
		Long: `Fetch an output by its digest, as a file or a directory tree. PATH must not exist.

A digest does not say what it is. Bytes that are a directory's listing are written
as that tree, and others as a plain file, unless --as says otherwise. The bytes of a link
are its target's name, so it needs --as link.`,
		Example: `  quarry get "$digest" -o headers
  quarry get "$digest" -o app --as executable`,
		Args: digestInto(&digest, "DIGEST"),
		PreRunE: func(*cobra.Command, []string) error {
			if path == "" {
				return usageErrorf("-o PATH is missing")
			}
			if _, err := os.Lstat(path); err == nil {
				return errTaken()
			}
			return oneOf("--as", kind, "file", "executable", "directory", "link")
		},
		RunE: c.runWithClient(func(ctx context.Context, farm *client.Client, _ []string) error {
			node, err := farm.Identify(ctx, digest)
			switch {
			case err != nil:
				return err
			case kind == "directory" && node.Size > 0 && node.Kind != content.KindDirectory:
				return usageErrorf("%s is not a directory", digest)
			case kind == "directory":
				node.Kind = content.KindDirectory
			case kind == "link":
				if node, err = linkTo(ctx, farm, node.Ref); err != nil {
					return err
				}
			case kind != "":
				node = content.File(node.Ref, kind == "executable")
			}
			if err := filetree.Create(ctx, farm.Store(), node, path); errors.Is(err, fs.ErrExist) {
				return errTaken()
			} else if err != nil {
				return err
			}
			if written := []content.Entry{{Name: path, Node: node}}; c.json {
				c.printJSON(toOutputsJSON(written)[path])
			} else {
				c.printOutputs("", written)
			}
			return nil
		}),
	}
	c.addFlag(command)
	command.Flags().StringVarP(&path, "output", "o", "", "write it to `PATH`")
	command.Flags().StringVar(&kind, "as", "", "take it for this `KIND`: file, executable, directory or link")
	return command
}

// linkTo returns the link whose target's name is a blob.
func linkTo(ctx context.Context, farm *client.Client, ref content.Ref) (content.Node, error) {
	var target strings.Builder
	if ref.Size < unix.PathMax {
		if err := farm.Cat(ctx, ref.Digest, &target); err != nil {
			return content.Node{}, err
		}
	}
	if target.Len() == 0 || strings.Contains(target.String(), "\x00") {
		return content.Node{}, usageErrorf("%s is not a link", ref.Digest)
	}
	return content.Link(target.String()), nil
}
