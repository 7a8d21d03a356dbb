package standin

import (
	"context"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// ActionTool returns a Tool for the actions of a gateway. Each takes that long, and writes the same file "out".
func ActionTool(ctx context.Context, store content.Store, takes time.Duration) (Tool, error) {
	var bundle content.Bundle
	blob := content.BytesBlob([]byte("no process wrote this\n"))
	all := content.NewDirectory([]content.Entry{{Name: "out", Node: content.File(blob.Ref, false)}})
	bundle.Add(blob, all.Blob())
	_, err := store.Upload(ctx, &bundle, []content.Ref{all.Ref})
	result := &Result{
		Takes: takes, Outputs: []content.Entry{{Name: step.ActionOutputs, Node: all.Node()}}, Listing: all.Encode(),
	}
	return func(context.Context, *wire.Lease) (*Result, error) { return result, nil }, err
}
