package execute

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/quarrylabs/quarry/internal/builder/outputs"
	"github.com/quarrylabs/quarry/internal/builder/views"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/localcache/trees"
	"github.com/quarrylabs/quarry/internal/memo"
	"github.com/quarrylabs/quarry/internal/recipe/seal"
	"github.com/quarrylabs/quarry/internal/step"
)

// Sealing a large recipe takes ten times as long on a builder that has sealed none like it. So one builder stores the
// text that a generator wrote, as a sample, and later leases of that generator name it. A builder seals the sample
// while the generator runs, which fills its seal.Memory.
//
// Beside a long generator it does so each time, among the new inputs, and stores the outcome. If the generator then
// writes much the same, its pages are already made, and in the cache. If it writes just the same, that seal serves,
// and so do its receipts. See journal/sealing-ahead.md.
const (
	// leastSampleBytes take a few tens of milliseconds to seal.
	leastSampleBytes = 2 << 20
	// sampleInterval keeps a storm of generators that have no sample yet from storing one each.
	sampleInterval = time.Minute
	// headStart is how long a long generator has the processors to itself, so that sealing does not delay its start.
	headStart = 100 * time.Millisecond
	// A sample may end with the generator's views.ReadSet, under a name that no recipe has.
	readSetName      = step.ReadSetName
	mostReadSetBytes = 16 << 20
)

type samples struct {
	sealing *semaphore.Weighted // one at a time, which bounds their memory
	known   *memo.Table[[]byte] // by a sample's digest, the latest text of its generator

	mu          sync.Mutex
	lastOffered time.Time
}

func newSamples() *samples {
	weigh := func(text []byte) int64 { return int64(len(text)) }
	return &samples{sealing: semaphore.NewWeighted(1), known: memo.New(2*seal.MaxRememberedBytes, weigh)}
}

func isSampleSize(bytes int64) bool {
	return bytes >= leastSampleBytes && bytes <= seal.MaxRememberedBytes
}

// warmUp seals a sample among a step's inputs, and hands that over. For a brief step it does so only once.
// A failure costs only time.
func (e *Executor) warmUp(
	ctx context.Context, sample content.Mount, inputs *trees.Inputs, isLong bool, take func(*outputs.Rehearsal),
) {
	rehearsal := e.sealSample(ctx, sample, inputs, isLong)
	if take(rehearsal); rehearsal != nil && isLong {
		rehearsal.Bundle.Fresh, rehearsal.Bundle.Bulk = true, true
		if upload, err := e.config.Store.Upload(ctx, &rehearsal.Bundle, []content.Ref{rehearsal.Sealed.Ref}); err == nil {
			rehearsal.Stored.Store(upload)
		}
	}
}

// upload makes the roots of a result durable. A recipe that its rehearsal has stored needs no further question, since
// the ledger judges the age of those receipts as it does any others'. They serve only once, for it may refuse them.
func (e *Executor) upload(ctx context.Context, result *outputs.Result, roots []content.Ref) (*content.Upload, error) {
	var early *content.Upload
	if result.Rehearsal != nil {
		early = result.Rehearsal.Stored.Swap(nil)
	}
	if early == nil {
		return e.config.Store.Upload(ctx, &result.Bundle, roots)
	}
	isStored := func(root content.Ref) bool { return root == result.Rehearsal.Sealed.Ref }
	rest := slices.DeleteFunc(slices.Clone(roots), isStored)
	if len(rest) == 0 {
		return early, nil
	}
	late, err := e.config.Store.Upload(ctx, &result.Bundle, rest)
	if err != nil {
		return nil, err
	} else if both, ok := content.JoinUploads(early, late); ok {
		return both, nil
	}
	return e.config.Store.Upload(ctx, &result.Bundle, roots)
}

// sealSample may return nil. Only beside a long step does it wait for its turn.
func (e *Executor) sealSample(
	ctx context.Context, sample content.Mount, inputs *trees.Inputs, isLong bool,
) *outputs.Rehearsal {
	if isLong {
		select {
		case <-time.After(headStart):
		case <-ctx.Done():
			return nil
		}
	}
	s := e.samples
	if _, known := s.known.Get(sample.Node.Digest); known && !isLong || !isSampleSize(sample.Node.Size) ||
		!s.sealing.TryAcquire(1) && (!isLong || s.sealing.Acquire(ctx, 1) != nil) {
		return nil
	}
	defer s.sealing.Release(1)
	text, known := s.known.Get(sample.Node.Digest)
	if !known && e.config.Store.Fetch(ctx, []content.Ref{sample.Node.Ref}, func(_ content.Ref, data []byte) error {
		text = s.known.Add(sample.Node.Digest, data)
		return nil
	}) != nil {
		return nil
	}
	rehearsal, _ := outputs.Rehearse(ctx, outputs.RecipeFile{Path: sample.Path, Text: text}, inputs, e.sealed)
	return rehearsal
}

// noteSample follows a generator's run. It keeps the text for the next, or else offers a sample.
func (a *Attempt) noteSample(leased []content.Mount) {
	if largest := a.result.LargestRecipe; len(leased) == 0 {
		a.offerSample()
	} else if largest.Path == leased[0].Path && isSampleSize(int64(len(largest.Text))) {
		a.executor.samples.known.Replace(leased[0].Node.Digest, largest.Text)
	}
}

// readSetIn returns the read set in a sample. A failure costs only time.
func (e *Executor) readSetIn(ctx context.Context, sample []content.Mount) views.ReadSet {
	for _, file := range sample {
		if file.Path == readSetName && file.Node.Size > 0 && file.Node.Size <= mostReadSetBytes {
			if paths, err := e.blobs.Read(ctx, file.Node.Ref); err == nil {
				return views.ReadSet(paths)
			}
		}
	}
	return ""
}

// offerSample sets a.Sample, if the generator wrote a large recipe or read little of a large tree.
func (a *Attempt) offerSample() {
	s, largest := a.executor.samples, a.result.LargestRecipe
	isLarge := isSampleSize(int64(len(largest.Text)))
	if !isLarge && !views.MayHaveReadSet(a.stage.Lower) || !s.mayOffer() {
		return
	}
	add := func(name string, data []byte) {
		blob := content.BytesBlob(data)
		a.sample = append(a.sample, blob)
		a.Sample = append(a.Sample, content.Mount{Path: name, Node: content.File(blob.Ref, false)})
		s.known.Add(blob.Digest, data)
	}
	if isLarge {
		add(largest.Path, largest.Text)
	}
	if readSet := a.stage.ReadSet(); readSet != "" {
		add(readSetName, []byte(readSet))
		a.readSet = readSet
	}
}

func (s *samples) mayOffer() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.lastOffered) < sampleInterval {
		return false
	}
	s.lastOffered = time.Now()
	return true
}

// StoreSample uploads the Sample, if there is one, and prepares the run's view for the next, which will name that.
// No build waits for either, and a failure costs only time.
func (a *Attempt) StoreSample(ctx context.Context) {
	if a.readSet != "" {
		defer a.executor.stager.ReadAheadIn(ctx, a.stage, a.readSet)
	}
	for _, blob := range slices.Backward(a.sample) { // the small one first
		bundle := &content.Bundle{Bulk: true}
		bundle.Add(blob)
		_, _ = a.executor.config.Store.Upload(ctx, bundle, []content.Ref{blob.Ref})
	}
}
