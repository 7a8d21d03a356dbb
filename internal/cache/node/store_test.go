package node_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/cache"
	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/rpc/rpctest"
	"github.com/quarrylabs/quarry/internal/wire"
)

const patient = time.Minute

// mixed is a large blob and many small ones.
func mixed(seed int) tree {
	return newTree(append(files(seed, 1, chunk.Bytes+5000), files(seed+1000, 100, 3000)...)...)
}

func TestRoundTripAtEveryClusterSize(t *testing.T) {
	t.Parallel()
	for _, count := range []int{1, 2, 3, 5} {
		f := newFarm(t, count)
		client := f.client(patient)
		tr := newTree(noise(1, chunk.Bytes+1), noise(2, chunk.Bytes), noise(3, 2*chunk.Bytes), []byte("x"), nil)
		if got := tr.upload(t, client).Receipts; len(got) < min(2, count) {
			t.Errorf("%d nodes gave the receipts %v", count, got)
		}
		tr.verify(t, f.client(patient))
		sizes, err := client.Sizes(t.Context(), []content.Digest{tr.refs[0].Digest, content.Empty.Digest, {1}})
		if check(t, err); !slices.Equal(sizes, []int64{chunk.Bytes + 1, 0, -1}) {
			t.Errorf("sizes: %v", sizes)
		}
	}
}

func TestMissingBlobsAreListedAndNotRemembered(t *testing.T) {
	t.Parallel()
	f := newFarm(t, 3)
	client := f.client(patient)
	here, later := newTree([]byte("here")), newTree([]byte("later"))
	here.upload(t, client)
	absent := []content.Ref{later.root, {Digest: here.root.Digest, Size: 5}, {Digest: content.Digest{1}, Size: 1 << 62}, {Digest: content.Digest{2}, Size: -1}}
	delivered := 0
	err := client.Fetch(t.Context(), append(absent, here.root, here.root), func(content.Ref, []byte) error { delivered++; return nil })
	if missing, ok := errors.AsType[*content.MissingError](err); !ok || len(missing.Refs) != len(absent) || delivered != 1 {
		t.Fatalf("got %v, and %d blobs", err, delivered)
	}
	later.upload(t, client)
	later.verify(t, client)
}

func TestManyFreshTreesGoUnaskedWhileTheyAreSmall(t *testing.T) {
	t.Parallel()
	client := newFarm(t, 1).client(patient) // with more, a slow holder makes a blob count as absent
	for count, sentAgain := range map[int]int{2000: 2000, 6000: 0} {
		bundle := &content.Bundle{Fresh: true}
		var roots []content.Ref
		for i := range count {
			link := content.Entry{Name: "link", Node: content.Link(fmt.Sprintf("%0200d", count+i))}
			blob := content.NewDirectory([]content.Entry{link}).Blob()
			bundle.Add(blob)
			roots = append(roots, blob.Ref)
		}
		for _, want := range []int{count, sentAgain} {
			upload, err := client.Upload(t.Context(), bundle, roots)
			if check(t, err); upload.Sent != want {
				t.Errorf("of %d trees it sent %d, want %d", count, upload.Sent, want)
			}
		}
	}
}

func TestSettledTreesAreSkipped(t *testing.T) {
	t.Parallel()
	f := newFarm(t, 3)
	client := f.client(patient)
	sources := files(1, 400, 2000)
	base := newTree(sources...)
	base.upload(t, client)
	unsettled := base.upload(t, client)
	if len(unsettled.Trees) != 21 {
		t.Fatalf("before Suggest, %d of 21 trees were in doubt", len(unsettled.Trees))
	}
	for _, m := range f.nodes {
		m.awaitHolds(base.refs...)
	}
	f.suggestUntilMarked(f.nodes, client, unsettled, base.refs[400:]...)
	if again := base.upload(t, client); len(again.Trees) != 0 || len(again.Receipts) < 2 {
		t.Errorf("a repeat gave %+v", again)
	}

	sources[7] = []byte("edited")
	edited := newTree(sources...)
	if got := edited.upload(t, client).Trees; len(got) != 2 {
		t.Errorf("one edit touched %d trees, want 2", len(got))
	}
	edited.verify(t, client)
}

// The node is alone, so neither repair nor standing in for a peer adds a sync.
func TestOneEditTakesOneSync(t *testing.T) {
	t.Parallel()
	f, sources := newFarm(t, 1), files(1, 400, 2000)
	client, base := f.client(patient), newTree(sources...)
	f.suggestUntilMarked(f.nodes, client, base.upload(t, client), base.refs[400:]...)
	sources[7] = []byte("edited")
	before := f.nodes[0].syncs.Load()
	sent := newTree(sources...).upload(t, client).Sent
	if syncs := f.nodes[0].syncs.Load() - before; syncs != 1 {
		t.Errorf("one edit of %d blobs took %d syncs", sent, syncs)
	}
}

func TestAFalseClaimMarksOnlyWhatIsWhole(t *testing.T) {
	t.Parallel()
	f, tr := newFarm(t, 3), newTree(files(1, 100, 5000)...)
	liar, directories := f.client(patient), tr.refs[100:]
	var partial content.Bundle
	for _, ref := range tr.refs[1:] { // all but the first directory's first file
		partial.Add(tr.bundle.Get(ref.Digest))
	}
	claim, err := liar.Upload(t.Context(), &partial, []content.Ref{tr.root})
	check(t, err)
	claim.Trees = append(claim.Trees, tr.refs[1].Digest, content.Digest{1}) // a file, and nothing
	f.suggestUntilMarked(f.nodes, liar, claim, directories[1:5]...)
	for _, m := range f.nodes {
		if m.holds(true, directories[0]) || m.holds(true, tr.root) || m.holds(true, tr.refs[1]) {
			t.Fatal("the claim was believed")
		}
	}
	honest := f.client(patient)
	tr.upload(t, honest)
	tr.verify(t, honest)
}

func TestTreesTooLargeForOneProofAreMarkedInParts(t *testing.T) {
	t.Parallel()
	f := newFarm(t, 1)
	var bundle content.Bundle
	var parts []content.Entry
	for i := range 3 {
		links := make([]content.Entry, 12_000) // of 4 KB each
		for j := range links {
			links[j] = content.Entry{Name: fmt.Sprintf("%05d", j), Node: content.Link(strings.Repeat(fmt.Sprint(i), 4000))}
		}
		part := content.NewDirectory(links)
		bundle.Add(part.Blob())
		parts = append(parts, content.Entry{Name: fmt.Sprint(i), Node: content.Node{Ref: part.Ref, Kind: content.KindDirectory}})
	}
	root, client := content.NewDirectory(parts), f.client(patient)
	bundle.Add(root.Blob())
	upload, err := client.Upload(t.Context(), &bundle, []content.Ref{root.Ref})
	check(t, err)
	f.suggestUntilMarked(f.nodes, client, upload, root.Ref)
}

func TestAFileWithADirectorysBytesProvesNothing(t *testing.T) {
	t.Parallel()
	client := newFarm(t, 3).client(patient)
	tr := newTree(files(1, 20, 20_000)...)
	reader, err := tr.bundle.Get(tr.root.Digest).Open()
	check(t, err)
	encoded, err := io.ReadAll(reader)
	check(t, err)
	client.Suggest(t.Context(), newTree(encoded).upload(t, client))
	tr.upload(t, client)
	tr.verify(t, client)
}

func TestThoroughUploadRestoresWhatEveryNodeLost(t *testing.T) {
	t.Parallel()
	f := newFarm(t, 1)
	client, tr := f.client(patient), mixed(1)
	f.settle(client, tr)
	f.nodes[0].rot(0.5)
	_, err := client.UploadThoroughly(t.Context(), tr.bundle, []content.Ref{tr.root})
	check(t, err)
	tr.verify(t, client)
}

func TestChangedSourcesAreNamed(t *testing.T) {
	t.Parallel()
	client := newFarm(t, 3).client(patient)
	for _, size := range []int{10, chunk.Bytes + 10} {
		data := noise(size, size)
		for name, now := range map[string][]byte{"shorter": data[1:], "longer": append(bytes.Clone(data), 0), "edited": noise(0, size), "gone": nil} {
			blob := &content.Blob{Ref: content.RefOf(data), Origin: name, Open: content.BytesBlob(now).Open}
			if now == nil {
				blob.Open = func() (io.ReadCloser, error) { return nil, fs.ErrNotExist }
			}
			var bundle content.Bundle
			bundle.Add(blob)
			_, err := client.Upload(t.Context(), &bundle, []content.Ref{blob.Ref})
			if changed, ok := errors.AsType[*content.ChangedError](err); !ok || changed.Origin != name {
				t.Errorf("%d bytes, %s: %v", size, name, err)
			}
		}
	}
}

func TestRoles(t *testing.T) {
	t.Parallel()
	f := newFarm(t, 1)
	for _, role := range []trust.Role{trust.RoleUser, trust.RoleAdmin, trust.RoleBuilder, trust.RoleScheduler, trust.RoleCache} {
		connection := f.Dial(f.Credential("someone", role), f.Caches[0], trust.RoleCache)
		_, hasErr := wire.NewCacheClient(connection).Has(t.Context(), &wire.HasRequest{})
		_, probeErr := wire.NewCacheKeeperClient(connection).Probe(t.Context(), &wire.ProbeRequest{})
		_, listErr := wire.NewCachePeerClient(connection).List(t.Context(), &wire.ListRequest{})
		_, markErr := wire.NewCachePeerClient(connection).Mark(t.Context(), &wire.MarkRequest{})
		if hasErr != nil || (markErr == nil) != (role == trust.RoleCache) || (probeErr == nil) != (role == trust.RoleScheduler) || (listErr == nil) != (role == trust.RoleCache) {
			t.Errorf("%s: has: %v; probe: %v; list: %v; vouch: %v", role, hasErr, probeErr, listErr, markErr)
		}
	}
	stranger, err := cache.NewClient(rpctest.NewCluster(t, 1, 1).Credential("ada", trust.RoleUser), f.Caches, 0)
	check(t, err)
	defer stranger.Close()
	if _, err := stranger.Sizes(t.Context(), []content.Digest{{1}}); !rpc.IsRefusedCredential(err) {
		t.Errorf("another cluster's credential gave %v", err)
	}
}

func TestBadRequestsAreRefused(t *testing.T) {
	t.Parallel()
	direct, ctx := newFarm(t, 1).nodes[0].direct, t.Context()
	_, oddDigest := direct.Has(ctx, &wire.HasRequest{Digests: []byte{1}})
	_, noBytes := direct.Write(ctx, &wire.WriteRequest{Digests: make([]byte, 32)})
	_, wrongBytes := direct.Write(ctx, &wire.WriteRequest{Digests: make([]byte, 32), Blobs: [][]byte{{1}}})
	_, tooMuch := direct.Read(ctx, &wire.ReadRequest{Digests: make([]byte, 32*100), Sizes: slices.Repeat([]int64{chunk.Bytes}, 100)})
	for i, err := range []error{oddDigest, noBytes, wrongBytes, tooMuch} {
		if status.Code(err) != codes.InvalidArgument {
			t.Errorf("request %d: %v", i, err)
		}
	}
}

func TestATinyUploadHasNothingToSuggest(t *testing.T) {
	t.Parallel()
	client, tr := newFarm(t, 3).client(patient), newTree(files(1, 3, 100)...)
	if trees := tr.upload(t, client).Trees; len(trees) > 0 {
		t.Errorf("it would suggest %d trees", len(trees))
	}
	tr.verify(t, client)
}

func TestCopiesThatShareBuffersKeepTheirOwnBytes(t *testing.T) {
	t.Parallel()
	var files [][]byte
	for i, size := range []int{chunk.Bytes / 4, chunk.Bytes, chunk.Bytes + 1000} {
		files = append(files, noise(i, size), bytes.Repeat(noise(i, 8), size/8))
	}
	client := newFarm(t, 1).client(patient)
	newTree(files...).upload(t, client)
	var copies sync.WaitGroup
	defer copies.Wait()
	for _, data := range files {
		copies.Go(func() {
			for range 5 {
				var got bytes.Buffer
				if err := client.Copy(t.Context(), content.RefOf(data), &got); err != nil || !bytes.Equal(got.Bytes(), data) {
					t.Errorf("a copy of %d bytes differs (%v)", len(data), err)
				}
			}
		})
	}
}
