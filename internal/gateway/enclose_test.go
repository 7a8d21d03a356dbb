package gateway

import (
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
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

func TestOnlyTheListingOfTheRecordedResultCountsAsStamped(t *testing.T) {
	b := newBlobs(t.Context(), nil, newLookout())
	listing := func(text string) *content.Directory {
		return content.NewDirectory([]content.Entry{{Name: "o", Node: content.File(content.RefOf([]byte(text)), false)}})
	}
	won, lost := listing("first"), listing("second")
	entry := &wire.TraceEntry{Outputs: wire.FromOutputs([]content.Entry{{Name: step.ActionOutputs, Node: won.Node()}})}
	for _, run := range []*content.Directory{lost, won} {
		b.takeListing(&wire.ActionAnswer{Entry: entry, Listing: run.Encode()}, 0)
		if b.isStamped(run.Entries[0].Ref) != (run == won) || b.isStamped(won.Ref) != (run == won) {
			t.Errorf("the stamps are wrong after the run that made %v", run.Entries)
		}
	}
	if _, err := newResults(t.Context(), b, nil).ofEntry(t.Context(), wire.ToEntry(entry)); err != nil { // with no cache
		t.Error(err)
	}
}
