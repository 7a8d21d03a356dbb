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

// Sealing a large recipe takes ten times as long on a builder that has sealed none like it. So one builder stores the text that a
// generator wrote, as a sample, and later leases of that generator name it. A builder seals the sample while the generator runs,
// and throws the result away. Only its seal.Memory is the better for that, and a Memory never changes a result.
const (
	// leastSampleBytes take a few tens of milliseconds to seal.
	leastSampleBytes = 2 << 20
	// sampleInterval keeps a storm of generators that have no sample yet from storing one each.
	sampleInterval = time.Minute
	knownSamples   = 1024
	// A sample may end with the generator's views.Habit, under a name that no recipe has.
	habitName      = step.HabitName
	mostHabitBytes = 16 << 20
)

type samples struct {
	sealing sync.Mutex // one at a time, which bounds their memory
	known   *memo.Table[bool]

	mu          sync.Mutex
	lastOffered time.Time
}

func newSamples() *samples {
	return &samples{known: memo.New(knownSamples, func(bool) int64 { return 1 })}
}

func isSampleSize(bytes int64) bool {
	return bytes >= leastSampleBytes && bytes <= seal.MaxRememberedBytes
}

// warmUp seals a sample among a step's inputs, unless this builder has done so before.
func (e *Executor) warmUp(ctx context.Context, sample content.Mount, inputs *trees.Tree) {
	s := e.samples
	if _, known := s.known.Get(sample.Node.Digest); known || !isSampleSize(sample.Node.Size) || !s.sealing.TryLock() {
		return
	}
	defer s.sealing.Unlock()
	// A failure costs only time.
	_ = e.config.Store.Fetch(ctx, []content.Ref{sample.Node.Ref}, func(_ content.Ref, text []byte) error {
		s.known.Add(sample.Node.Digest, true)
		sealer := seal.NewSealer(sampleFiles{sample.Path, text, inputs}, new(content.Bundle))
		sealer.Memory = e.sealed
		_, _, err := sealer.Seal(ctx, sample.Path)
		return err
	})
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
		s.known.Add(blob.Digest, true)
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
