package gateway

import (
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
)

func TestSmallNewInputsAreEnclosedOnce(t *testing.T) {
	b := newBlobs(t.Context(), nil, newLookout())
	arrive := func(blob *content.Blob) content.Ref {
		b.stamped.Replace(blob.Digest, stamp{size: blob.Size})
		b.remember(blob)
		return blob.Ref
	}
	root := arrive(content.NewDirectory([]content.Entry{
		{Name: "large", Node: content.File(arrive(content.BytesBlob(make([]byte, enclosedBytes))), false)},
		{Name: "link", Node: content.Link("small")},
		{Name: "old", Node: content.File(content.BytesBlob([]byte("old")).Ref, false)},
		{Name: "small", Node: content.File(arrive(content.BytesBlob([]byte("new"))), false)},
	}).Blob())
	if got := b.enclose(root); len(got) != 2 || !slices.Contains(got, "new") {
		t.Errorf("got %q, want the root and the small file", got)
	}
	if got := b.enclose(root); len(got) > 0 {
		t.Errorf("got %q again", got)
	}
}
