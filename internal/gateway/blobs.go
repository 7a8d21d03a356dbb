package gateway

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/memo"
)

const (
	// smallBytes is the size up to which blobs are joined across calls, and remembered.
	smallBytes  = 64 << 10
	recentBytes = 64 << 20
	stampsBytes = 256 << 20
	wholeBytes  = 32 << 20
	slotBytes   = 128
)

// blobs is the way to the cache. It joins calls, and remembers what is stamped.
type blobs struct {
	store   *store
	lookout *lookout
	stamped *memo.Table[stamp]
	whole   *memo.Table[stamp] // the directories that are stamped with all below them
	walks   *semaphore.Weighted
	recent  *memo.Table[*arrival]

	writes  *joiner[offer, error]
	reads   *joiner[content.Ref, []byte]
	offers  *joiner[content.Ref, bool]
	retains *joiner[content.Ref, bool]
}

// A stamp says that a blob was durable in an epoch, and will be kept for the retention time.
type stamp struct {
	size  int64
	epoch uint64
}

func (stamp) weigh() int64 { return slotBytes }

func newBlobs(ctx context.Context, store *store, lookout *lookout) *blobs {
	b := &blobs{
		store: store, lookout: lookout, stamped: memo.New(stampsBytes, stamp.weigh),
		whole: memo.New(wholeBytes, stamp.weigh), walks: semaphore.NewWeighted(parallelWalks),
		recent: memo.New(recentBytes, func(a *arrival) int64 { return slotBytes + int64(len(a.data)) }),
	}
	b.writes = newJoiner(ctx, b.uploadForEach)
	retaining := func(mayBeNew bool) *joiner[content.Ref, bool] {
		return newJoiner(ctx, func(ctx context.Context, refs []content.Ref) ([]bool, error) {
			return b.retain(ctx, refs, mayBeNew)
		})
	}
	b.offers, b.retains = retaining(true), retaining(false)
	b.reads = newJoiner(content.Replacing(ctx), b.fetch) // or one unreadable blob would hold up all callers
	return b
}

func (b *blobs) isStamped(ref content.Ref) bool { return b.isIn(b.stamped, ref) }

func (b *blobs) isWhole(ref content.Ref) bool { return b.isIn(b.whole, ref) }

func (b *blobs) isIn(stamps *memo.Table[stamp], ref content.Ref) bool {
	known, ok := stamps.Get(ref.Digest)
	return ref == content.Empty || ok && known == stamp{ref.Size, b.lookout.epoch.Load()}
}

// doubt takes blobs that were found missing.
func (b *blobs) doubt(refs []content.Ref) {
	if slices.ContainsFunc(refs, b.isStamped) {
		b.lookout.epoch.Add(1)
	}
}

// missing returns those of refs that the cache lacks, and has the others stamped. Most are expected to be there.
func (b *blobs) missing(ctx context.Context, refs []content.Ref) ([]content.Ref, error) {
	return b.missingBy(ctx, b.retains, refs)
}

// unsent is missing for blobs that may well be new.
func (b *blobs) unsent(ctx context.Context, refs []content.Ref) ([]content.Ref, error) {
	return b.missingBy(ctx, b.offers, refs)
}

func (b *blobs) missingBy(
	ctx context.Context, way *joiner[content.Ref, bool], refs []content.Ref,
) (missing []content.Ref, err error) {
	unknown := slices.DeleteFunc(slices.Clone(refs), b.isStamped)
	held, err := way.do(ctx, unknown...)
	for i := range held {
		if !held[i] {
			missing = append(missing, unknown[i])
		}
	}
	return missing, err
}

// retain first asks for the sizes of those blobs that Retain would be slow to find missing. It tries to read each,
// and has nodes make room for a large one.
func (b *blobs) retain(ctx context.Context, refs []content.Ref, mayBeNew bool) ([]bool, error) {
	if ctx = content.Replacing(ctx); mayBeNew {
		ctx = context.WithValue(ctx, casualKey{}, true)
	}
	epoch, held := b.lookout.epoch.Load(), make(map[content.Ref]bool, len(refs))
	var doubted []content.Ref
	var digests []content.Digest
	for _, ref := range refs {
		if held[ref] = true; mayBeNew || chunk.Large(ref.Size) {
			doubted, digests = append(doubted, ref), append(digests, ref.Digest)
		}
	}
	sizes, err := b.store.sizes(ctx, digests)
	if err != nil {
		return nil, err
	}
	for i, ref := range doubted {
		if sizes[i] != ref.Size {
			delete(held, ref)
		}
	}
	missing, err := b.store.retain(ctx, slices.Collect(maps.Keys(held)))
	if err != nil {
		return nil, err
	}
	for _, ref := range missing {
		delete(held, ref)
	}
	answers := make([]bool, len(refs))
	for i, ref := range refs {
		if answers[i] = held[ref]; answers[i] {
			b.stamped.Replace(ref.Digest, stamp{ref.Size, epoch})
		}
	}
	return answers, nil
}

// readBack gives a *content.MissingError for those of refs that a bucket cannot give whole just now.
func (b *blobs) readBack(ctx context.Context, refs []content.Ref) error {
	if len(refs) == 0 {
		return nil
	}
	digests := make([]content.Digest, len(refs))
	for i, ref := range refs {
		digests[i] = ref.Digest
	}
	sizes, err := b.store.sizes(content.ReadingBack(content.Replacing(ctx)), digests)
	if err != nil {
		return err
	}
	var bad []content.Ref
	for i, ref := range refs {
		if sizes[i] != ref.Size {
			bad = append(bad, ref)
		}
	}
	if len(bad) == 0 {
		return nil
	}
	b.doubt(bad)
	return &content.MissingError{Refs: bad}
}

// write makes blobs durable.
func (b *blobs) write(ctx context.Context, all ...*content.Blob) error {
	if slices.ContainsFunc(all, func(blob *content.Blob) bool { return blob.Size > smallBytes }) {
		return b.upload(ctx, all...)
	}
	if len(all) == 0 {
		return nil
	}
	offers := make([]offer, len(all))
	for i, blob := range all {
		offers[i] = offer{blob, content.TermsOf(ctx).User}
	}
	failures, err := b.writes.do(ctx, offers...)
	if err != nil {
		return err
	}
	return failures[0]
}

// An offer is a small blob, and the user to whom it counts.
type offer struct {
	blob *content.Blob
	user string
}

// uploadForEach uploads each user's blobs by themselves, since the cache may have room for only some users.
func (b *blobs) uploadForEach(ctx context.Context, offers []offer) ([]error, error) {
	places := map[string][]int{}
	for i, o := range offers {
		places[o.user] = append(places[o.user], i)
	}
	failures := make([]error, len(offers))
	var uploads sync.WaitGroup
	for user, own := range places {
		uploads.Go(func() {
			all := make([]*content.Blob, len(own))
			for i, place := range own {
				all[i] = offers[place].blob
			}
			err := b.upload(content.WithTerms(ctx, content.Terms{User: user}), all...)
			for _, place := range own {
				failures[place] = err
			}
		})
	}
	uploads.Wait()
	return failures, nil
}

func (b *blobs) upload(ctx context.Context, all ...*content.Blob) error {
	epoch := b.lookout.epoch.Load()
	if err := b.store.upload(ctx, all); err != nil {
		return err
	}
	for _, blob := range all {
		if b.stamped.Replace(blob.Digest, stamp{blob.Size, epoch}); blob.Size <= smallBytes {
			b.remember(blob) // it may be an Action or a Command, which Execute is about to read
		}
	}
	return nil
}

func (b *blobs) remember(blob *content.Blob) {
	if reader, err := blob.Open(); err == nil {
		defer reader.Close()
		data := make([]byte, blob.Size)
		if _, err := io.ReadFull(reader, data); err == nil {
			b.recent.Add(blob.Digest, &arrival{data: data})
		}
	}
}

// read returns the bytes of each blob, which must not be changed, or nil for one that is missing.
func (b *blobs) read(ctx context.Context, refs ...content.Ref) ([][]byte, error) {
	if all := b.recall(refs); all != nil {
		return all, nil
	}
	if slices.ContainsFunc(refs, func(ref content.Ref) bool { return ref.Size > smallBytes }) {
		return b.fetch(ctx, refs)
	}
	found, err := b.reads.do(ctx, refs...)
	if !content.Replaces(ctx) && slices.ContainsFunc(found, func(data []byte) bool { return data == nil }) {
		return b.fetch(ctx, refs) // which tells unreadable from missing
	}
	return found, err
}

// recall returns nil unless all of refs have arrived lately.
func (b *blobs) recall(refs []content.Ref) (all [][]byte) {
	for _, ref := range refs {
		known, ok := b.recent.Get(ref.Digest)
		if !ok || !b.isStamped(ref) {
			return nil
		}
		all = append(all, known.data)
	}
	return all
}

// readOne gives a *content.MissingError for a blob that is missing.
func (b *blobs) readOne(ctx context.Context, ref content.Ref) ([]byte, error) {
	found, err := b.read(ctx, ref)
	if err != nil {
		return nil, err
	} else if found[0] == nil {
		return nil, &content.MissingError{Refs: []content.Ref{ref}}
	}
	return found[0], nil
}

func (b *blobs) fetch(ctx context.Context, refs []content.Ref) ([][]byte, error) {
	var mu sync.Mutex
	fetched := make(map[content.Ref][]byte, len(refs))
	err := b.store.fetch(ctx, refs, func(ref content.Ref, data []byte) error {
		mu.Lock()
		defer mu.Unlock()
		fetched[ref] = data
		return nil
	})
	if missing, some := errors.AsType[*content.MissingError](err); some {
		b.doubt(missing.Refs)
	} else if err != nil {
		return nil, err
	}
	found := make([][]byte, len(refs))
	for i, ref := range refs {
		found[i] = fetched[ref]
	}
	return found, nil
}

// copy is readOne in bounded memory.
func (b *blobs) copy(ctx context.Context, ref content.Ref, to io.Writer) error {
	if !chunk.Large(ref.Size) {
		data, err := b.readOne(ctx, ref)
		if err == nil {
			_, err = to.Write(data)
		}
		return err
	}
	return b.stream(ctx, ref, to)
}

// stream is copy that never holds the whole blob.
func (b *blobs) stream(ctx context.Context, ref content.Ref, to io.Writer) error {
	err := b.store.copy(ctx, ref, to)
	if missing, some := errors.AsType[*content.MissingError](err); some {
		b.doubt(missing.Refs)
	}
	return err
}
