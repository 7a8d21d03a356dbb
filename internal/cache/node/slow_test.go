package node_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrylabs/quarry/internal/cache"
	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/cache/node"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/placement"
)

// hasty is less than a slow link takes for one piece of any transfer here.
const hasty = 5 * time.Second

// The transfers mostly sleep, so they run at once, whatever the number of processors.
func TestNoTimeoutEndsATransferThatMoves(t *testing.T) {
	t.Parallel()
	upload := func(t *testing.T, f *farm, tr tree) {
		f.nodes[0].slow.Store(true)
		tr.upload(t, f.client(hasty))
	}
	download := func(t *testing.T, f *farm, tr tree) {
		tr.upload(t, f.client(patient))
		f.nodes[0].slow.Store(true)
		check(t, f.client(hasty).Fetch(t.Context(), tr.refs, func(content.Ref, []byte) error { return nil }))
	}
	repair := func(t *testing.T, f *farm, tr tree) {
		tr.upload(t, f.client(patient))
		f.nodes[1].wipe()
		f.nodes[0].slow.Store(true)
		f.nodes[1].awaitSynced()
		f.nodes[1].awaitHolds(tr.refs...)
	}
	popular := noise(4, chunk.Bytes*3/4)
	relay := func(t *testing.T, f *farm, tr tree) {
		tr.upload(t, f.client(patient))
		order := placement.New(f.Caches, false).AppendOrder(nil, content.Sum(popular))
		f.nodes[order[0]].awaitHolds(content.RefOf(popular))
		for _, i := range order[1:placement.Owners] { // or they would stand in
			f.nodes[i].stop()
		}
		for _, i := range order[placement.Owners:] {
			f.nodes[i].slow.Store(true)
		}
		client := f.client(hasty)
		var reads errgroup.Group
		for range 24 { // an owner refers the last 8 to any node
			reads.Go(func() error { return client.Copy(t.Context(), content.RefOf(popular), io.Discard) })
		}
		check(t, reads.Wait())
	}
	// A question names 8,192 blobs at most, so only a slower link makes it last.
	ask := func(question func(*testing.T, *cache.Client, tree)) func(*testing.T, *farm, tree) {
		return func(t *testing.T, f *farm, tr tree) {
			tr.upload(t, f.client(patient))
			f.nodes[0].stop()
			f.nodes[0].crawls.Store(true)
			f.nodes[0].start()
			f.nodes[0].awaitSynced()
			f.nodes[0].slow.Store(true)
			question(t, f.client(hasty), tr)
		}
	}
	stamp := ask(func(t *testing.T, client *cache.Client, tr tree) {
		if _, missing, err := client.Retain(t.Context(), tr.refs); err != nil || len(missing) > 0 {
			t.Errorf("%d are missing, and the error is %v", len(missing), err)
		}
	})
	count := ask(func(t *testing.T, client *cache.Client, tr tree) {
		eventually(t, "the node's answer is waited for", func() bool { // a busy machine can cause a lull, and a node then asks again
			holders, complete := client.Census(t.Context(), tr.refs, nil)
			return complete && !slices.Contains(holders, placement.Holders{})
		})
	})
	find := ask(func(t *testing.T, client *cache.Client, tr tree) {
		var digests []content.Digest
		for _, ref := range tr.refs {
			digests = append(digests, ref.Digest)
		}
		if sizes, err := client.Sizes(t.Context(), digests); err != nil || slices.Contains(sizes, -1) {
			t.Errorf("not all were found, and the error is %v", err)
		}
	})
	many := files(5, 8000, 8)
	batch, large := files(1, 8, chunk.Bytes/8), files(2, 1, chunk.Bytes+1)
	var transfers sync.WaitGroup
	defer transfers.Wait()
	for name, c := range map[string]struct {
		nodes int
		files [][]byte
		do    func(*testing.T, *farm, tree)
	}{
		"writing a batch": {1, batch, upload}, "writing a stream": {1, large, upload},
		"reading a batch": {1, batch, download}, "reading a chunk": {1, large, download},
		"repairing a batch": {2, batch, repair}, "repairing a chunk": {2, large, repair},
		"listing a log": {2, files(3, 16_000, 3), repair}, "relaying a chunk": {6, [][]byte{popular}, relay},
		"stamping": {1, many, stamp}, "counting copies": {1, many, count}, "asking for sizes": {1, many, find},
	} {
		transfers.Go(func() { t.Run(name, func(t *testing.T) { c.do(t, newFarm(t, c.nodes), newTree(c.files...)) }) })
	}
}

// To a reader, that is the same as a narrow link of its own.
func TestAReadIsNotRepeatedAtNodesThatAreNoQuicker(t *testing.T) {
	t.Parallel()
	data := noise(1, chunk.Bytes)
	f, tr := newFarm(t, 3), newTree(data)
	tr.upload(t, f.client(patient))
	for _, m := range f.nodes {
		m.awaitHolds(tr.refs...)
	}
	for _, m := range f.nodes { // a repair that has lost its race with the upload may still be reading
		m.stop()
		m.start()
		m.awaitSynced()
	}
	var sent int64
	for _, m := range f.nodes {
		m.slow.Store(true)
		m.throttled.Store(true)
		sent -= m.sent.Load()
	}
	check(t, f.client(patient).Copy(t.Context(), content.RefOf(data), io.Discard))
	for _, m := range f.nodes {
		sent += m.sent.Load()
	}
	if sent > chunk.Bytes*5/2 {
		t.Errorf("the nodes sent %.1f times the bytes", float64(sent)/chunk.Bytes)
	}
}

func TestANodeThatAnswersButGetsNoFurtherIsGivenUp(t *testing.T) {
	t.Parallel()
	f, tr := newFarm(t, 1), newTree(noise(1, chunk.Bytes+1))
	f.nodes[0].diskStuck.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), patient)
	defer cancel()
	if _, err := f.client(2*time.Second).Upload(ctx, tr.bundle, []content.Ref{tr.root}); !errors.Is(err, content.ErrUnavailable) {
		t.Errorf("got %v", err)
	}
}

// dawdle has clients begin streams whose bytes come only once finish is called.
func dawdle(t *testing.T, f *farm, clients, each int) (finish func()) {
	data, ready := noise(1, chunk.Bytes+1), make(chan struct{})
	blob := content.BytesBlob(data)
	blob.Open = func() (io.ReadCloser, error) {
		<-ready
		return io.NopCloser(bytes.NewReader(data)), nil
	}
	var bundle content.Bundle
	bundle.Add(blob)
	ctx, cancel := context.WithCancel(t.Context())
	var writers errgroup.Group
	for range clients {
		client := f.client(0)
		for range each {
			writers.Go(func() error {
				_, err := client.Upload(ctx, &bundle, []content.Ref{blob.Ref})
				return err
			})
		}
	}
	finish = sync.OnceFunc(func() { cancel(); close(ready); _ = writers.Wait() })
	t.Cleanup(finish)
	return finish
}

func TestAFewSlowUploadersLeaveSlotsForOthers(t *testing.T) {
	t.Parallel()
	const clients, each = 8, 8
	f, tr := newFarm(t, 1), newTree(noise(2, chunk.Bytes+1))
	dawdle(t, f, clients, each)
	eventually(t, "they have their slots", func() bool { return f.nodes[0].largeBegun.Load() >= node.MaxStreams/2+clients })
	time.Sleep(time.Second) // in which they would take the rest
	ctx, cancel := context.WithTimeout(t.Context(), patient)
	defer cancel()
	_, err := f.client(patient).Upload(ctx, tr.bundle, []content.Ref{tr.root})
	check(t, err)
}

func TestWaitingInLineBehindSlowUploadersIsProgress(t *testing.T) {
	t.Parallel()
	f := newFarm(t, 1)
	finish := dawdle(t, f, node.MaxStreams/2, 2)
	eventually(t, "every slot is taken", func() bool { return f.nodes[0].largeBegun.Load() >= node.MaxStreams })
	crowdKeptRoom(t.Context(), t, f)
	defer time.AfterFunc(hasty+2*time.Second, finish).Stop()
	newTree(noise(2, chunk.Bytes+1)).upload(t, f.client(hasty))
}

func TestAFullCacheRefusesAtOnceOnlyThoseWhoAskForThat(t *testing.T) {
	t.Parallel()
	f, tr := newFarm(t, 3), newTree(noise(1, 100))
	ctx, roots := cache.RefusedWhenFull(t.Context()), []content.Ref{tr.root}
	f.nodes[0].diskFull.Store(true)
	_, err := f.client(patient).Upload(ctx, tr.bundle, roots)
	check(t, err)

	f.nodes[1].diskFull.Store(true)
	tr = newTree(noise(2, 100))
	if _, err := f.client(patient).Upload(ctx, tr.bundle, []content.Ref{tr.root}); !errors.Is(err, cache.ErrFull) {
		t.Errorf("with two nodes full: %v", err)
	}
	defer time.AfterFunc(time.Second, func() { f.nodes[1].diskFull.Store(false) }).Stop()
	tr.upload(t, f.client(patient))
}
