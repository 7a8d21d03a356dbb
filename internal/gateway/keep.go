package gateway

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// parallelWalks bounds the trees that are being stamped. In a new epoch all waiting actions need that at once, and
// the later ones find most of their directories done.
const parallelWalks = 32

var errImageGone = status.Error(codes.FailedPrecondition,
	"the cluster does not hold all of the container-image: store it again with 'quarry put'")

// keep stamps all that an action names. Its builder tells of missing inputs, which the client can upload.
func (g *gateway) keep(ctx context.Context, j *job) error {
	if err := g.keepDefinition(ctx, j); err != nil {
		return err
	}
	_, err := g.blobs.missingBelow(ctx, j.inputs[0].Node.Ref)
	return err
}

// keepDefinition is keep without the inputs, which a client that only looks for a hit need never have uploaded.
func (g *gateway) keepDefinition(ctx context.Context, j *job) error {
	_, err := g.blobs.missing(ctx, j.messages)
	image := step.OwnImage(j.inputs)
	if err != nil || image == nil {
		return err
	}
	missing, err := g.blobs.missingBelow(ctx, image.Ref)
	if len(missing) > 0 {
		return errImageGone
	}
	return err
}

// keepWhileWanted repeats keep in each epoch after that of an outlook, until ctx ends. A build holds collection back
// while it waits, but the ledger knows of no action.
func (g *gateway) keepWhileWanted(ctx context.Context, j *job, kept *outlook) {
	for {
		select {
		case <-kept.epochEnded:
		case <-ctx.Done():
			return
		}
		if latest := g.lookout.now(); g.keep(ctx, j) == nil {
			kept = latest
		} else if !pause(ctx, time.Second) {
			return
		}
	}
}

// missingBelow is missing for a directory and all below it. It passes over a malformed one, which a builder refuses.
func (b *blobs) missingBelow(ctx context.Context, root content.Ref) (missing []content.Ref, err error) {
	if b.isWhole(root) {
		return nil, nil
	} else if err := b.walks.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer b.walks.Release(1)
	epoch, opened, total := b.lookout.epoch.Load(), map[content.Ref]bool{root: true}, root.Size
	for level := []content.Ref{root}; len(level) > 0; {
		if total > maxWalkBytes {
			return nil, errTreeTooLarge
		}
		found, err := b.read(ctx, level...)
		if err != nil {
			return nil, err
		}
		for i, data := range found {
			if data == nil {
				missing = append(missing, level[i])
			}
		}
		directories, files := childrenOf(found)
		lacking, err := b.missing(ctx, slices.Concat(level, files))
		if err != nil {
			return nil, err
		}
		missing, level = append(missing, lacking...), nil
		for _, ref := range directories {
			if !opened[ref] && !b.isWhole(ref) {
				opened[ref], level, total = true, append(level, ref), total+ref.Size
			}
		}
	}
	if len(missing) == 0 {
		for ref := range opened {
			b.whole.Replace(ref.Digest, stamp{ref.Size, epoch})
		}
	}
	return missing, nil
}

func childrenOf(encoded [][]byte) (directories, files []content.Ref) {
	for _, data := range encoded {
		directory, err := content.DecodeDirectory(data)
		if err != nil {
			continue
		}
		for _, entry := range directory.Entries {
			switch entry.Kind {
			case content.KindDirectory:
				directories = append(directories, entry.Ref)
			case content.KindFile:
				files = append(files, entry.Ref)
			default:
			}
		}
	}
	return directories, files
}
