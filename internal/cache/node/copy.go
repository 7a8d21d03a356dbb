package node

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/cache/disk"
	"github.com/quarrylabs/quarry/internal/cache/node/additions"
	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
)

const (
	copyBatchBytes  = 8 << 20
	parallelStreams = 4
)

// copyIn stores blobs from the peers. One that cannot be had does not hold up the others.
func (r *repairer) copyIn(ctx context.Context, refs []content.Ref, stamps content.StampSet) error {
	if len(refs) > 0 && r.store.Full() {
		return disk.ErrFull
	}
	defer r.noteCopied(refs, stamps)
	var small, large []content.Ref
	for _, ref := range refs {
		if chunk.Large(ref.Size) {
			large = append(large, ref)
		} else {
			small = append(small, ref)
		}
	}
	var copies errgroup.Group
	copies.SetLimit(1 + parallelStreams)
	copies.Go(func() error { return r.noteRoom(r.copySmall(ctx, small, stamps)) })
	for _, ref := range large {
		copies.Go(func() error {
			fill := func(w chunk.Writer) error { return r.peers.CopyPacked(ctx, ref, w) }
			c := &charge{accounts: r.accounts, user: r.accounts.adderOf(ref.Digest), stamp: stamps[ref.Digest]}
			return r.noteRoom(c.end(r.store.PutLarge(ref, c.stamp, storage.Background, c.metered(ref.Digest, fill))))
		})
	}
	return copies.Wait()
}

// noteRoom returns err, and notes if that is for lack of room.
func (r *repairer) noteRoom(err error) error {
	if errors.Is(err, disk.ErrFull) {
		r.cramped.Store(true)
		r.crampedAt.Store(new(time.Now()))
	}
	return err
}

func (r *repairer) copySmall(ctx context.Context, refs []content.Ref, stamps content.StampSet) error {
	var mu sync.Mutex
	var batch []storage.Blob
	bytes := 0
	err := r.peers.FetchPacked(ctx, refs, func(ref content.Ref, data []byte) error {
		var full []storage.Blob
		blob := storage.Blob{Digest: ref.Digest, Data: data, Size: int(ref.Size), Stamp: stamps[ref.Digest], Checked: true}
		mu.Lock()
		batch, bytes = append(batch, blob), bytes+len(data)
		if bytes >= copyBatchBytes {
			full, batch, bytes = batch, nil, 0
		}
		mu.Unlock()
		return r.putCopies(full)
	})
	return errors.Join(err, r.putCopies(batch))
}

func (r *repairer) putCopies(blobs []storage.Blob) error {
	if len(blobs) == 0 {
		return nil
	}
	type account struct {
		user  string
		stamp content.Period
	}
	added := map[account][]additions.Blob{}
	for _, blob := range blobs {
		if !r.store.Has(content.Ref{Digest: blob.Digest, Size: int64(blob.Size)}) {
			a := account{r.accounts.adderOf(blob.Digest), blob.Stamp}
			added[a] = append(added[a], additions.Blob{Digest: blob.Digest, Bytes: int64(len(blob.Data))})
		}
	}
	if err := r.store.Put(blobs, storage.Background); err != nil {
		return err
	}
	for a, blobs := range added {
		r.accounts.record(a.user, a.stamp, blobs)
	}
	return nil
}
