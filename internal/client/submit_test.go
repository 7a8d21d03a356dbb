package client

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/cache"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/wire"
)

type fullStore struct{ *fakeStore }

func (fullStore) Upload(context.Context, *content.Bundle, []content.Ref) (*content.Upload, error) {
	return nil, cache.ErrFull
}

func TestAFullCacheIsARefusal(t *testing.T) {
	var f fixture
	f.start(t, fakeScheduler{submit: accept})
	f.store = fullStore{&f.cache}
	_, err := f.submit(t.Context(), Options{NoRetry: true})
	if refusal, ok := errors.AsType[*RefusedError](err); !ok || refusal.RetryAfter != fullRetryAfter {
		t.Errorf("got %v", err)
	}
}

type stampingStore struct{ *fakeStore }

func (stampingStore) Retain(context.Context, []content.Ref) ([]content.Receipt, []content.Ref, error) {
	return []content.Receipt{{Node: "stamper"}}, nil, nil
}

func TestASealedRecipeIsSubmittedWithReceiptsForItsSources(t *testing.T) {
	var f fixture
	f.start(t, fakeScheduler{submit: func(_ context.Context, request *wire.SubmitRequest) (*wire.SubmitResponse, error) {
		data, _ := f.cache.Get(wire.ToRef(request.GetRequest().GetRecipe()).Digest)
		if f.write("build.json", string(data)); slices.ContainsFunc(request.GetReceipts(), func(r *wire.Receipt) bool { return r.GetNode() == "stamper" }) {
			return &wire.SubmitResponse{Id: "stamped"}, nil
		}
		return &wire.SubmitResponse{Id: "plain"}, nil
	}})
	f.store = stampingStore{&f.cache}
	for _, want := range []string{"plain", "stamped"} {
		if id, err := f.submit(t.Context(), Options{}); id != want {
			t.Errorf("got %q, want %q (%v)", id, want, err)
		}
	}
}

func TestStaleUploadsAreRepeatedOnlyWhileThatCanHelp(t *testing.T) {
	for name, c := range map[string]struct {
		sent    int // by each repeat, after 500 by the first upload
		took    time.Duration
		periods content.Period // that pass in each
		repeats int
		message string
	}{
		"all was collected":        {450, 40 * time.Second, 2, 1, "longer retention time"},
		"stamping alone is slow":   {0, 40 * time.Second, 2, staleRepeats, "stale"},
		"a node keeps restarting":  {500, time.Second, 0, 61, "stale"},
		"restarts in long uploads": {500, 6 * time.Second, 0, 11, "stale"},
		"the same, as periods end": {500, 6 * time.Second, 1, 11, "stale"},
	} {
		var past staleness
		upload := &content.Upload{Sent: 500, Receipts: []content.Receipt{{Period: 7}}}
		err, repeats := past.note(upload, time.Hour, 0, "stale"), 0
		for upload.Sent = c.sent; err == nil && repeats < 1000; repeats++ {
			upload.Receipts[0].Period += c.periods
			err = past.note(upload, c.took, 0, "stale")
		}
		if repeats != c.repeats || err == nil || !strings.Contains(err.Error(), c.message) {
			t.Errorf("%s: after %d repeats: %v", name, repeats, err)
		}
	}
}
