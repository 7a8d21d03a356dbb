package seal

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/content/contenttest"
)

type stampingStore struct {
	contenttest.Store
	stamped []content.Ref
}

func (s *stampingStore) Retain(ctx context.Context, refs []content.Ref) ([]content.Receipt, []content.Ref, error) {
	s.stamped = append(s.stamped, refs...)
	_, missing, err := s.Store.Retain(ctx, refs)
	return []content.Receipt{{Node: "cache-1"}}, missing, err
}

func TestAllBelowAnAdoptedRecipeIsRetained(t *testing.T) {
	node, _, bundle := mustSeal(t, beside(`{"steps":{"s":{"inputs":{"a":"./a","d":"./src","l":"./lib/build.json^up"}}}}`))
	var files []content.Ref
	for _, text := range []string{"A", "B", "lib's A"} {
		bundle.Add(content.BytesBlob([]byte(text)))
		files = append(files, content.RefOf([]byte(text)))
	}
	store := new(stampingStore)
	upload, err := store.Upload(t.Context(), bundle, []content.Ref{node.Ref})
	if err != nil {
		t.Fatal(err)
	}
	sealer := NewSealer(memoryFiles{"build.json": string(blobBytes(t, bundle, node.Ref))}, new(content.Bundle))
	if _, _, err := sealer.Seal(t.Context(), "build.json"); err != nil {
		t.Fatal(err)
	}
	if receipts, err := sealer.Retain(t.Context(), store); err != nil || len(receipts) == 0 {
		t.Fatalf("got %v, and the receipts %v", err, receipts)
	}
	for _, digest := range append(upload.Trees, files[0].Digest, files[1].Digest, files[2].Digest) {
		if digest != node.Digest && !slices.ContainsFunc(store.stamped, func(ref content.Ref) bool { return ref.Digest == digest }) {
			t.Errorf("%s was not stamped", digest)
		}
	}
	store.Delete(files[2].Digest)
	if _, err := sealer.Retain(t.Context(), store); !errors.As(err, new(*Error)) {
		t.Errorf("without a file, it gave %v", err)
	}
}
