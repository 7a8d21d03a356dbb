package execute

import (
	"context"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/quarrylabs/quarry/internal/builder/trees"
	"github.com/quarrylabs/quarry/internal/builder/views"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/memo"
	"github.com/quarrylabs/quarry/internal/recipe/seal"
	"github.com/quarrylabs/quarry/internal/step"
)

// Sealing a large recipe takes ten times as long on a builder that has sealed none like it. So one builder stores the
// text that a generator wrote, as a sample, and later leases of that generator name it. A builder seals the sample
// while the generator runs. Only its seal.Memory is the better for that, and a Memory never changes a result.
//
// Beside a long generator it does so each time, among the new inputs, and stores the outcome. If the generator then
// writes much the same, its pages are already made, and in the cache. See journal/sealing-ahead.md.
const (
	// leastSampleBytes take a few tens of milliseconds to seal.
	leastSampleBytes = 2 << 20
	// sampleInterval keeps a storm of generators that have no sample yet from storing one each.
	sampleInterval = time.Minute
	// A sample may end with the generator's views.Habit, under a name that no recipe has.
	habitName      = step.HabitName
	mostHabitBytes = 16 << 20
)

type samples struct {
	sealing sync.Mutex          // one at a time, which bounds their memory
	known   *memo.Table[[]byte] // by a sample's digest, the latest text of its generator

	mu          sync.Mutex
	lastOffered time.Time
}

func newSamples() *samples {
	weigh := func(text []byte) int64 { return int64(len(text)) }
	return &samples{known: memo.New(2*seal.MaxRememberedBytes, weigh)}
}

func isSampleSize(bytes int64) bool {
	return bytes >= leastSampleBytes && bytes <= seal.MaxRememberedBytes
}

// warmUp seals a sample among a step's inputs. For a brief step it does so only once. A failure costs only time.
func (e *Executor) warmUp(ctx context.Context, sample content.Mount, inputs *trees.Tree, isLong bool) {
	bundle := &content.Bundle{Fresh: true, Bulk: true}
	if sealed, ok := e.sealSample(ctx, sample, inputs, isLong, bundle); ok && isLong {
		_, _ = e.config.Store.Upload(ctx, bundle, []content.Ref{sealed})
	}
}

func (e *Executor) sealSample(
	ctx context.Context, sample content.Mount, inputs *trees.Tree, again bool, bundle *content.Bundle,
) (sealed content.Ref, ok bool) {
	s := e.samples
	text, known := s.known.Get(sample.Node.Digest)
	if known && !again || !isSampleSize(sample.Node.Size) || !s.sealing.TryLock() {
		return sealed, false
	}
	defer s.sealing.Unlock()
	if !known && e.config.Store.Fetch(ctx, []content.Ref{sample.Node.Ref}, func(_ content.Ref, data []byte) error {
		text = s.known.Add(sample.Node.Digest, data)
		return nil
	}) != nil {
		return sealed, false
	}
	sealer := seal.NewSealer(sampleFiles{sample.Path, text, inputs}, bundle)
	sealer.Memory = e.sealed
	node, _, err := sealer.Seal(ctx, sample.Path)
	return node.Ref, err == nil
}

// noteSample follows a generator's run. It keeps the text for the next, or else offers a sample.
func (a *Attempt) noteSample(leased []content.Mount) {
	if largest := a.result.LargestRecipe; len(leased) == 0 {
		a.offerSample()
	} else if largest.Path == leased[0].Path && isSampleSize(int64(len(largest.Text))) {
		a.executor.samples.known.Replace(leased[0].Node.Digest, largest.Text)
	}
}

// habitIn returns the habit in a sample. A failure costs only time.
func (e *Executor) habitIn(ctx context.Context, sample []content.Mount) views.Habit {
	for _, file := range sample {
		if file.Path == habitName && file.Node.Size > 0 && file.Node.Size <= mostHabitBytes {
			if paths, err := e.blobs.Read(ctx, file.Node.Ref); err == nil {
				return views.Habit(paths)
			}
		}
	}
	return ""
}

// offerSample sets a.Sample, if the generator wrote a large recipe or read little of a large tree.
func (a *Attempt) offerSample() {
	s, largest := a.executor.samples, a.result.LargestRecipe
	isLarge := isSampleSize(int64(len(largest.Text)))
	if !isLarge && !views.MayHaveHabit(a.stage.Lower) || !s.mayOffer() {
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
	if habit := a.stage.Habit(); habit != "" {
		add(habitName, []byte(habit))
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

// StoreSample uploads the Sample, if there is one. No build waits for that, and a failure costs only time.
func (a *Attempt) StoreSample(ctx context.Context) {
	for _, blob := range slices.Backward(a.sample) { // the small one first
		bundle := &content.Bundle{Bulk: true}
		bundle.Add(blob)
		_, _ = a.executor.config.Store.Upload(ctx, bundle, []content.Ref{blob.Ref})
	}
}

// sampleFiles show a sample among inputs. What the generator wrote beside it is unknown, and passes for empty files.
type sampleFiles struct {
	name   string
	text   []byte
	inputs *trees.Tree
}

func (f sampleFiles) Locate(_ context.Context, name string) (string, error) {
	return path.Clean(name), nil
}

func (f sampleFiles) Read(_ context.Context, name string) ([]byte, error) {
	if name != f.name {
		return []byte("{}"), nil
	}
	return f.text, nil
}

func (f sampleFiles) Resolve(_ context.Context, paths []string) ([]content.Node, error) {
	nodes := make([]content.Node, len(paths))
	for i, name := range paths {
		if nodes[i] = f.inputs.Find(path.Clean(name)); nodes[i].Kind != content.KindFile && nodes[i].Kind != content.KindDirectory {
			nodes[i] = content.File(content.Empty, false)
		}
	}
	return nodes, nil
}

func (f sampleFiles) Listing(name string) *content.Directory {
	tree := f.inputs
	if name = path.Clean(name); name != "." {
		_, tree = tree.Locate(name)
	}
	if tree == nil {
		return nil
	}
	return tree.Directory
}
