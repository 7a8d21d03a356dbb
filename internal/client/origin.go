package client

import (
	"context"
	"path/filepath"

	"github.com/quarrylabs/quarry/internal/git"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// findSource begins to find out where a recipe file lies, beside the sealing, and returns what waits for that.
func findSource(ctx context.Context, file string) func() *wire.BuildSource {
	source, found := new(wire.BuildSource), make(chan struct{})
	go func() {
		defer close(found)
		dir, name := realPath(filepath.Dir(file)), filepath.Base(file)
		if checkout := new(git.Checkouts).Around(dir); checkout != nil {
			name, _ = filepath.Rel(checkout.Top, filepath.Join(dir, name)) // both are absolute
			source.Commit, _ = checkout.Head(ctx)                          // a build needs none
		}
		source.File = []byte(step.Shorten(name, wire.MaxSourceFileBytes))
	}()
	return func() *wire.BuildSource {
		<-found
		return source
	}
}
