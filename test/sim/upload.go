package sim

import (
	"context"
	"errors"
	"io"
	"slices"

	"github.com/quarrylabs/quarry/internal/cache/marks"
	"github.com/quarrylabs/quarry/internal/cache/quorum"
	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/test/sim/kernel"
)

// Upload goes by the cluster's shape and by chance where the real client goes by size:
// whether to trust marks, and whether to ask before it sends.
func (s *store) Upload(_ context.Context, bundle *content.Bundle, roots []content.Ref) (*content.Upload, error) {
	return s.upload(bundle, roots, s.cluster.shape.trustMarks)
}

func (s *store) UploadThoroughly(_ context.Context, bundle *content.Bundle, roots []content.Ref) (*content.Upload, error) {
	return s.upload(bundle, roots, false)
}

func (s *store) upload(bundle *content.Bundle, roots []content.Ref, trustMarks bool) (*content.Upload, error) {
	for {
		s.receipts = nil
		pending, trees, err := s.descend(bundle, roots, trustMarks)
		if err == nil && s.task.Chance(2) {
			pending, err = s.absent(pending, false)
		}
		if err != nil {
			return nil, err
		}
		for batch := range slices.Chunk(pending, s.cluster.shape.batchBlobs) {
			if err := s.write(bundle, batch); err != nil {
				return nil, err
			}
		}
		if receipts, consistent := content.MergeReceipts(s.receipts); consistent {
			return &content.Upload{Receipts: receipts, Trees: digestsOf(trees)}, nil
		}
	}
}

// descend returns all that may need sending, and the trees among that.
func (s *store) descend(bundle *content.Bundle, level []content.Ref, trustMarks bool) (pending, allTrees []content.Ref, err error) {
	seen := map[content.Ref]bool{content.Empty: true}
	for len(level) > 0 {
		var trees []content.Ref
		for _, ref := range level {
			switch blob := bundle.Get(ref.Digest); {
			case blob == nil || seen[ref]:
			case blob.Below != nil:
				trees = append(trees, ref)
				s.cluster.checker.below[ref] = blob.Below
			default:
				pending = append(pending, ref)
			}
			seen[ref] = true
		}
		if trustMarks {
			if trees, err = s.absent(trees, true); err != nil {
				return nil, nil, err
			}
		}
		level, pending, allTrees = nil, append(pending, trees...), append(allTrees, trees...)
		for _, tree := range trees {
			level = append(level, bundle.Get(tree.Digest).Below()...)
		}
	}
	return pending, allTrees, nil
}

// absent returns the blobs that a quorum does not vouch for.
func (s *store) absent(refs []content.Ref, marked bool) (absent []content.Ref, err error) {
	findings, err := s.pursue(context.Background(), quorum.Check, refs, func(l *cacheLife, asked []content.Ref) holding { return l.has(asked, true, marked) })
	for i, found := range findings {
		if !found.held {
			absent = append(absent, refs[i])
		}
	}
	return absent, err
}

func (s *store) write(bundle *content.Bundle, refs []content.Ref) error {
	data := make(map[content.Ref][]byte, len(refs))
	for _, ref := range refs {
		reader, err := bundle.Get(ref.Digest).Open()
		s.cluster.must(err)
		data[ref] = make([]byte, ref.Size)
		_, err = io.ReadFull(reader, data[ref])
		s.cluster.must(err)
	}
	_, err := s.pursue(context.Background(), quorum.Write, refs, func(l *cacheLife, asked []content.Ref) holding {
		blobs := make([]storage.Blob, len(asked))
		for i, ref := range asked {
			blobs[i] = storage.Blob{Digest: ref.Digest, Data: data[ref], Stamp: l.state.Period}
		}
		return l.write(asked, blobs)
	})
	return err
}

func (s *store) Retain(ctx context.Context, refs []content.Ref) (receipts []content.Receipt, missing []content.Ref, err error) {
	refs = slices.DeleteFunc(slices.Clone(refs), func(ref content.Ref) bool { return ref == content.Empty })
	for consistent := false; !consistent; receipts, consistent = content.MergeReceipts(s.receipts) {
		s.receipts, missing = nil, nil
		scarce, err := s.absent(refs, false)
		if err != nil {
			return nil, nil, err
		}
		var bundle content.Bundle
		var found []content.Ref
		given := slices.Clone(s.receipts)
		err = s.Fetch(ctx, scarce, func(ref content.Ref, data []byte) error {
			bundle.Add(content.BytesBlob(data))
			found = append(found, ref)
			return nil
		})
		if gone, some := errors.AsType[*content.MissingError](err); some {
			missing, err = gone.Refs, nil
		}
		if s.receipts = given; err == nil { // a read gives no receipt
			err = s.write(&bundle, found)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	return receipts, missing, nil
}

func (s *store) Unmarked(_ context.Context, trees []content.Ref) ([]content.Receipt, []content.Ref, error) {
	s.receipts = nil
	unmarked, err := s.absent(trees, true)
	return s.receipts, unmarked, err
}

func (s *store) Suggest(_ context.Context, upload *content.Upload) {
	nodes := s.cluster.group(s.members.ServingCaches())
	target := kernel.Pick(s.cluster.Kernel, nodes).life
	s.task.Send(target.Process, func() {
		target.Go(func(t *kernel.Task) { s.cluster.newStore(copyPatience, t).mark(upload.Trees) })
	})
}

// mark is a cache node's part of Suggest.
func (s *store) mark(trees []content.Digest) {
	proof, err := marks.Prove(context.Background(), s, trees)
	if err != nil || len(proof.Trees) == 0 {
		return
	}
	for _, receipt := range proof.Receipts {
		target := s.cluster.caches[s.cluster.cacheIndex(receipt.Node)].life
		answer, ok := kernel.Ask(s.task, target.Process, censusTime, func(reply func(holding)) { reply(target.has(nil, true, false)) })
		if !ok || answer.refused || answer.incarnation != receipt.Incarnation {
			return
		}
	}
	s.cluster.checker.tally["trees marked"] += len(proof.Trees)
	nodes := s.cluster.group(s.members.ServingCaches())
	for _, n := range nodes {
		target := n.life
		s.task.Send(target.Process, func() { target.store.Mark(content.Stamps(proof.Trees, proof.Period())) })
	}
}
