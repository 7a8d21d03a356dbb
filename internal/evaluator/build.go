package evaluator

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// A Request is an accepted build.
type Request struct {
	Recipe        content.Ref
	Target        *string // nil: every output
	Check         bool
	AcceptedIndex uint64                    // entries after this one were run while the build waited
	Images        map[string]content.Digest // by platform
}

// Progress counts the steps that have a command.
type Progress struct {
	Total, Ran, Cached int
	Wanted             int // waiting for a builder, or running
}

// A Result is how a build ended.
type Result struct {
	Outputs  []content.Entry // durable
	Failure  *step.Failure
	Progress Progress
}

// News is what has happened since a build last looked.
type News struct {
	Answers []step.Answer
	Images  map[string]content.Digest // not nil if a platform has got its image
}

// A World is all that a build waits for. Methods with a context may block, and
// the build does nothing else meanwhile.
type World interface {
	content.Store
	// Current says whether no cache node has restarted since it gave its receipt.
	Current(receipts []content.Receipt) bool
	// Hot returns a trace entry if it is in memory. Lookup is authoritative.
	Hot(id step.ID) *step.Entry
	Lookup(ids []step.ID) ([]*step.Entry, error)
	// Want passes wants to the dispatcher, which answers each once.
	Want(wants []step.Want)
	// Await shows the build's progress, and waits for news.
	Await(ctx context.Context, progress Progress) (News, error)
	// Compute runs work when a processor is free.
	Compute(ctx context.Context, work func()) error
	// Occupy waits until the build may hold that much memory in all.
	Occupy(ctx context.Context, bytes int64) error
	Sleep(ctx context.Context, duration time.Duration) error
}

// wantsPerBatch lets builders start on a cold build before it is all evaluated.
const wantsPerBatch = 2048

// A Build evaluates one Request. It is not safe for concurrent use.
type Build struct {
	request Request
	world   World
	graph   *graph
	// place sends wants on their way, unless the trace answers them.
	place   func([]step.Want) error
	listing bool
	counted int64 // its part of Library.wanted

	checked    map[step.ID]bool       // entries that a rerun has confirmed
	lost       map[step.ID]bool       // entries whose outputs must be made again
	recoveries map[content.Digest]int // by the step or the blob that was held up
}

// NewBuild returns a Build that has done nothing yet.
func NewBuild(request Request, library *Library, world World) *Build {
	b := &Build{
		request: request, world: world,
		checked: map[step.ID]bool{}, lost: map[step.ID]bool{}, recoveries: map[content.Digest]int{},
	}
	b.graph, b.place = newGraph(&b.request, library, b), b.want
	return b
}

// Run evaluates the build to its end. An error, such as ctx's, says nothing
// about the build: another Run may still finish it.
func (b *Build) Run(ctx context.Context) (Result, error) {
	defer b.uncount()
	for {
		done, err := b.turn(ctx)
		if missing, ok := errors.AsType[*content.MissingError](err); ok {
			err = b.recover(ctx, missing.Refs[0].Digest, missing.Refs)
		}
		failure, failed := errors.AsType[*step.Failure](err)
		switch {
		case ctx.Err() != nil:
			return Result{}, ctx.Err()
		case failed:
			return Result{Failure: failure, Progress: b.graph.progress}, nil
		case errors.Is(err, content.ErrUnavailable):
			return Result{Failure: step.Fail(step.CacheUnavailable, "%v", err), Progress: b.graph.progress}, nil
		case err != nil:
			return Result{}, err
		case done:
			return Result{Outputs: b.graph.outputs, Progress: b.graph.progress}, nil
		}
	}
}

func (b *Build) uncount() { b.graph.library.wanted.Add(-b.counted) }

// turn goes as far as it can without a builder, and then waits for one.
func (b *Build) turn(ctx context.Context) (done bool, err error) {
	g := b.graph
	if err := b.evaluate(ctx); err != nil {
		return false, err
	}
	if g.outputs != nil {
		err := b.secureOutputs(ctx)
		return err == nil, err
	}
	if g.failure == nil && !g.awaitsAnswer() {
		g.failCycle()
	}
	if g.failure != nil {
		return false, g.failure
	}
	progress := g.progress
	progress.Wanted = len(g.resolved)
	news, err := b.world.Await(ctx, progress)
	if err != nil {
		return false, err
	}
	return false, b.hear(ctx, news)
}

// evaluate runs the graph, and meets its needs, until only answers can move it.
func (b *Build) evaluate(ctx context.Context) error {
	g := b.graph
	// Other builds can change heldBack at any moment, so it may end the loop only while no want is unplaced.
	for held := g.busy() && b.heldBack(); g.busy() && !held; {
		if err := b.world.Compute(ctx, g.advance); err != nil {
			return err
		}
		if g.failure != nil && g.ended() {
			return nil
		}
		if err := b.world.Occupy(ctx, g.footprint()); err != nil {
			return err
		}
		if g.fetchIsDue() || len(g.needs.wants) >= wantsPerBatch || b.heldBack() {
			if err := b.meetNeeds(ctx); err != nil {
				return err
			}
			held = g.busy() && b.heldBack()
		}
	}
	if !g.busy() {
		g.release()
	}
	return nil
}

// heldBack says whether the build has enough wants out for now. When hundreds
// of builds need the same cold steps, the later ones then find most of them done,
// instead of each keeping a waiter on every one.
func (b *Build) heldBack() bool {
	const partOfCrowd = 128
	g := b.graph
	wanted := int64(len(g.resolved))
	all := g.library.wanted.Add(wanted - b.counted)
	b.counted = wanted
	return !b.listing && all > g.library.crowd && wanted > g.library.crowd/partOfCrowd && g.awaitsAnswer()
}

func (b *Build) meetNeeds(ctx context.Context) error {
	g := b.graph
	// Merged directories go first: the wanted steps may have them as inputs.
	if err := b.storeMerges(ctx); err != nil {
		return err
	}
	if wants := g.needs.wants; len(wants) > 0 {
		g.needs.wants = nil
		if err := b.place(wants); err != nil {
			return err
		}
	}
	if !g.fetchIsDue() || len(g.stalled) == 0 {
		return nil
	}
	nodes := slices.SortedFunc(maps.Keys(g.needs.fetch), func(a, b content.Node) int {
		return cmp.Or(compareRefs(a.Ref, b.Ref), cmp.Compare(a.Kind, b.Kind))
	})
	if err := b.load(ctx, nodes); err != nil {
		return err
	}
	g.resume()
	return nil
}

func (b *Build) lookUp(wants []step.Want) ([]*step.Entry, error) {
	ids := make([]step.ID, len(wants))
	for i := range wants {
		ids[i] = wants[i].ID
	}
	return b.world.Lookup(ids)
}

func (b *Build) want(wants []step.Want) error {
	entries, err := b.lookUp(wants)
	if err != nil {
		return err
	}
	toRun := wants[:0]
	for i, want := range wants {
		if entry := entries[i]; entry != nil && b.trusts(entry) {
			b.graph.answer(step.Answer{ID: want.ID, Entry: entry})
		} else {
			want.Rerun = entry != nil
			toRun = append(toRun, want)
		}
	}
	if len(toRun) > 0 {
		b.world.Want(toRun)
	}
	return nil
}

func (b *Build) hear(ctx context.Context, news News) error {
	var missing []content.Ref
	var heldUp step.ID
	for _, answer := range news.Answers {
		if answer.Entry != nil {
			delete(b.lost, answer.ID)
			if b.request.Check {
				b.checked[answer.ID] = true
			}
		}
		if len(answer.Missing) > 0 {
			missing, heldUp = append(missing, answer.Missing...), answer.ID
		}
		b.graph.answer(answer)
	}
	switch {
	case b.graph.failure != nil:
		return nil
	case len(missing) > 0:
		if err := b.recover(ctx, heldUp, missing); err != nil {
			return err
		}
	}
	if news.Images != nil {
		b.request.Images = news.Images
		b.graph.restart()
	}
	return nil
}

func (b *Build) trusts(entry *step.Entry) bool {
	unchecked := b.request.Check && entry.Index <= b.request.AcceptedIndex && !b.checked[entry.ID]
	return !unchecked && (len(b.lost) == 0 || !b.lost[entry.ID])
}

func (b *Build) hot(id step.ID) *step.Entry { return b.world.Hot(id) }

func (b *Build) accepts(entry *step.Entry, _ string) bool { return b.trusts(entry) }

func (*Build) endsAtFailure() bool { return true }
