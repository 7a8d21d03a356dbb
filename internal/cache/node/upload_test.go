package node_test

import (
	"slices"
	"sync"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/placement"
	"github.com/quarrylabs/quarry/internal/wire"
)

// The tree is long enough to start slowly, and has some files twice.
func TestLongUploadSendsEachBlobOnce(t *testing.T) {
	tr := newTree(append(files(1, 17_000, 16), files(1, 7, 16)...)...)
	client := newFarm(t, 3).client(patient)
	upload := tr.upload(t, client)
	if want := len(tr.refs) - 7; upload.Sent != want {
		t.Errorf("sent %d blobs, want %d", upload.Sent, want)
	}
	tr.refs = slices.Delete(tr.refs, 17_000, 17_007)
	tr.verify(t, client)
}

func TestEachOfManyUploadersEndsWithTheWholeTreeDurable(t *testing.T) {
	f, tr := newFarm(t, 3), newTree(files(1, 17_000, 16)...)
	var uploads sync.WaitGroup
	for range 3 {
		client := f.client(patient)
		uploads.Go(func() {
			if _, err := client.Upload(t.Context(), tr.bundle, []content.Ref{tr.root}); err != nil {
				t.Error(err)
			}
			if fewest := f.fewestCopies(tr.refs); fewest < placement.Quorum {
				t.Errorf("a blob has %d copies", fewest)
			}
		})
	}
	uploads.Wait()
}

// fewestCopies asks the nodes themselves, since a client does not wait for a slow one's yes.
func (f *farm) fewestCopies(refs []content.Ref) int {
	digests, _ := wire.PackRefs(refs)
	copies := make([]int, len(refs))
	for _, m := range f.nodes {
		response, _ := m.direct.Has(f.t.Context(), &wire.HasRequest{Digests: digests})
		for i, size := range response.GetSizes() {
			if size == refs[i].Size {
				copies[i]++
			}
		}
	}
	return slices.Min(copies)
}
