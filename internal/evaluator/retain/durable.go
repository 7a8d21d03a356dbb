package retain

import (
	"context"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
)

// Store makes blobs durable for all builds of the epoch.
func (k *Keeper) Store(ctx context.Context, blobs []*content.Blob) error {
	return Stamper{World: k.world, Period: k.memo.latestPeriod()}.store(content.Urgently(ctx), blobs...)
}

// alwaysVerified is about as many blobs as one question to the cache covers at no
// extra cost. Past that, what has been seen there in this epoch is not asked about again.
const alwaysVerified = 256

const bytesPerListedBlob = 128

// afterAFew is known, once it has been asked about alwaysVerified blobs. Until then it knows none, and never does
// for a build that reads back.
func (k *Keeper) afterAFew(known func(*content.Node) bool) func(*content.Node) bool {
	asked := int64(0)
	return func(node *content.Node) bool {
		if asked++; node.Kind == content.KindDirectory {
			asked += node.Size / bytesPerListedBlob
		}
		return asked > alwaysVerified && !k.retention.ReadsBack && known(node)
	}
}

// SecureOutputs makes sure that all that the build is about to report can be fetched.
func (k *Keeper) SecureOutputs(ctx context.Context) error {
	var links []*content.Blob
	var nodes []content.Node
	for _, output := range k.graph.Outputs {
		if output.Kind == content.KindLink {
			// A link that was selected from a directory has no blob of its own yet.
			links = append(links, content.BytesBlob([]byte(output.Target)))
		} else {
			nodes = append(nodes, output.Node)
		}
	}
	if len(links) > 0 {
		if err := k.Store(ctx, links); err != nil {
			return err
		}
	}
	epoch := k.memo.graphs.Epoch()
	tree, err := k.explore(ctx, nodes, walk{known: k.afterAFew(func(node *content.Node) bool {
		return k.isVerified(keyOf(node.Digest, node.Kind), epoch)
	})})
	if err != nil {
		return err
	}
	absent, err := k.unfetchable(ctx, tree.refs, k.fewOutputs())
	if err != nil {
		return err
	}
	if len(absent) == 0 {
		absent = tree.unopened // one may have come back since, but what is below it has not been seen
	}
	if len(absent) > 0 {
		return &content.MissingError{Refs: absent}
	}
	tree.eachKey(func(_ content.Ref, key content.Digest) { k.noteVerified(key, epoch) })
	return nil
}

// unfetchable is absent for blobs that the build reports, and for others, which are never read back.
func (k *Keeper) unfetchable(ctx context.Context, reported, others []content.Ref) ([]content.Ref, error) {
	if !k.retention.ReadsBack {
		return k.absent(ctx, slices.Concat(reported, others))
	}
	bad, err := k.absent(content.ReadingBack(ctx), reported)
	if err != nil {
		return nil, err
	}
	absent, err := k.absent(ctx, without(others, reported))
	return append(bad, absent...), err
}

// readBack has the cache read some trees, if the build calls for that. A blob is absent only once every node that
// answers has tried it, so none of those gives a receipt for a bad one afterwards.
func (k *Keeper) readBack(ctx context.Context, roots []content.Node) error {
	if !k.retention.ReadsBack {
		return nil
	}
	tree, err := k.explore(ctx, roots, walk{})
	if err == nil {
		_, err = k.unfetchable(ctx, tree.refs, nil)
	}
	return err
}

func (k *Keeper) isVerified(key content.Digest, epoch uint64) bool {
	seen, _ := k.memo.verified.Get(key)
	return seen.epoch == epoch && seen.period >= k.retention.Period
}

func (k *Keeper) noteVerified(key content.Digest, epoch uint64) {
	if !k.isVerified(key, epoch) {
		k.memo.verified.Replace(key, sighting{epoch, k.retention.Period})
	}
}

// fewOutputs returns the outputs of all the build's steps, if they fit in the question that it asks anyway.
// A larger build finds one that was lost in spite of its stamp only when it needs the bytes, or in the next period.
func (k *Keeper) fewOutputs() (refs []content.Ref) {
	if k.graph.Progress().Total > alwaysVerified {
		return nil
	}
	for entry := range k.graph.Recipes.Entries {
		for _, output := range entry.Outputs {
			if refs = append(refs, output.Ref); len(refs) > alwaysVerified {
				return nil
			}
		}
	}
	return refs
}

// absent returns those of refs that the cache lacks. The others then have the build's stamp, whoever wrote them last.
func (k *Keeper) absent(ctx context.Context, refs []content.Ref) ([]content.Ref, error) {
	if k.retention.stamp > 0 {
		ctx = content.Relying(ctx, k.retention.stamp)
	}
	digests := make([]content.Digest, len(refs))
	for i, ref := range refs {
		digests[i] = ref.Digest
	}
	sizes, err := k.world.Sizes(ctx, digests)
	if err != nil {
		return nil, err
	}
	var absent []content.Ref
	for i, ref := range refs {
		if sizes[i] != ref.Size {
			absent = append(absent, ref)
		}
	}
	return absent, nil
}
