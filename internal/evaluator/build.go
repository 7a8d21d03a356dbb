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
	Period        content.Period            // of its acceptance
	Images        map[string]content.Digest // by platform
	AuditShare    float64                   // of its hits, to offer in Result.Audits

	quarantine *step.Quarantine // as it was at AcceptedIndex
}

// Progress counts the steps that have a command.
type Progress struct {
	Total, Ran, Cached int
	Wanted             int  // waiting for a builder, or running
	HeldBack           bool // it has more steps to want, which need no answer first
}

// A Result is how a build ended.
type Result struct {
	Outputs  []content.Entry // durable
	Failure  *step.Failure
	Progress Progress
	Matches  content.Ref  // a durable matchList, if a workspace step took another identity's entry
	Audits   []step.Audit // if it succeeded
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
	// Records returns the recent records of each family, newest first, as they were at a ledger index.
	Records(families []content.Digest, until uint64) ([][]content.Ref, error)
	// Matches returns the id of the entry that is filed under each step.MatchKey, or zero.
	Matches(keys []content.Digest) ([]step.ID, error)
	// Quarantine returns the rules from before a ledger index.
	Quarantine(before uint64) *step.Quarantine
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
	placer  placer
	listing bool
	counted int64 // its part of Library.wanted

	checked    map[step.ID]bool       // entries that a rerun has confirmed
	lost       map[step.ID]bool       // entries whose outputs must be made again
	recoveries map[content.Digest]int // by the step or the blob that was held up

	compared  map[step.ID]*step.Entry // the entries of other identities that reruns are under way for
	unstudied []candidate

	toRun []step.Want // placed, and not yet sent
	retention
}

// A placer deals with the steps that a graph has no entry for.
type placer interface {
	// find gives an entry to each workspace step that the trace has one for.
	find(ctx context.Context, searches []search) error
	// place sends wants on their way, unless their entries, which may be nil, answer them.
	place(wants []step.Want, entries []*step.Entry)
}

// NewBuild returns a Build that has done nothing yet.
func NewBuild(request Request, library *Library, world World) *Build {
	request.quarantine = world.Quarantine(request.AcceptedIndex)
	b := &Build{
		request: request, world: world,
		checked: map[step.ID]bool{}, lost: map[step.ID]bool{}, recoveries: map[content.Digest]int{},
		compared: map[step.ID]*step.Entry{},
	}
	b.graph, b.placer = newGraph(&b.request, library, b), b
	b.graph.season = library.seasonOf(request.Period)
	return b
}

// Run evaluates the build to its end. An error, such as ctx's, says nothing
// about the build: another Run may still finish it.
func (b *Build) Run(ctx context.Context) (Result, error) {
	defer b.uncount()
	for {
		done, err := b.turn(ctx)
		if missing, ok := errors.AsType[*content.MissingError](err); ok {
			// Most likely it is a hit's, and collected. That is quicker to find out, for all hits at once.
			if err = b.retain(ctx, b.takeHits(), nil, missing.Refs...); err == nil {
				err = b.recover(ctx, missing.Refs[0].Digest, missing.Refs)
			}
		}
		if errors.Is(err, errCollected) {
			continue
		}
		var matches content.Ref
		if done {
			matches, err = b.storeMatches(ctx)
		}
		failure, failed := errors.AsType[*step.Failure](err)
		if failed && failure.Name != step.CacheUnavailable {
			b.retainAtFailure(ctx)
			matches, _ = b.storeMatches(ctx) // the failure matters more, and List can do without
		}
		switch {
		case ctx.Err() != nil:
			return Result{}, ctx.Err()
		case failed:
			return Result{Failure: failure, Progress: b.graph.progress, Matches: matches}, nil
		case errors.Is(err, content.ErrUnavailable):
			return Result{Failure: step.Fail(step.CacheUnavailable, "%v", err), Progress: b.graph.progress}, nil
		case err != nil:
			return Result{}, err
		case done:
			return Result{Outputs: b.graph.outputs, Progress: b.graph.progress, Matches: matches, Audits: b.graph.sample.audits()}, nil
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
	if g.failure == nil {
		if err := b.retainAll(ctx); err != nil {
			return false, err
		}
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
	b.study(ctx)
	progress := g.progress
	progress.Wanted, progress.HeldBack = len(g.resolved), g.busy()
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
		if g.fetchIsDue() || g.needs.fillBatch() || b.heldBack() {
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
	if err := b.placeWants(); err != nil {
		return err
	}
	if err := b.sendWants(ctx); err != nil {
		return err
	}
	if err := b.placeSearches(ctx); err != nil {
		return err
	}
	if err := b.sendWants(ctx); err != nil {
		return err
	}
	if !g.fetchIsDue() || len(g.stalled) == 0 {
		return nil
	}
	if err := b.load(ctx, g.needs.toFetch()); err != nil {
		return err
	}
	g.resume()
	return nil
}

// toFetch returns the nodes in an order that a simulation can replay.
func (n *needs) toFetch() []content.Node {
	return slices.SortedFunc(maps.Keys(n.fetch), func(a, b content.Node) int {
		return cmp.Or(compareRefs(a.Ref, b.Ref), cmp.Compare(a.Kind, b.Kind))
	})
}

func (b *Build) placeWants() error {
	for needs := &b.graph.needs; len(needs.wants) > 0; {
		wants := needs.wants
		needs.wants = nil
		wants, entries, err := lookUpLive(b, wants, func(want *step.Want) step.ID { return want.ID }, func(_, renewed step.Want, _ *resolution) {
			needs.wants = append(needs.wants, renewed)
		})
		if err != nil {
			return err
		}
		b.placer.place(wants, entries)
	}
	return nil
}

func (b *Build) placeSearches(ctx context.Context) error {
	needs := &b.graph.needs
	if len(needs.searches) == 0 {
		return nil
	}
	if err := b.renewSearches(); err != nil {
		return err
	}
	if err := b.placer.find(ctx, needs.searches); err != nil {
		return err
	}
	wants, entries := make([]step.Want, len(needs.searches)), make([]*step.Entry, len(needs.searches))
	for i, search := range needs.searches {
		wants[i], entries[i] = search.Want, search.entry
	}
	needs.searches, needs.searchBytes = nil, 0
	b.placer.place(wants, entries)
	return nil
}

func (b *Build) find(ctx context.Context, searches []search) error {
	return b.search(ctx, searches, present)
}

func (b *Build) place(wants []step.Want, entries []*step.Entry) {
	for i, want := range wants {
		if entry := entries[i]; entry != nil && b.trusts(entry) {
			b.graph.answer(step.Answer{ID: want.ID, Entry: entry})
		} else {
			if want.Rerun = entry != nil; want.Rerun && entry.ID != want.ID {
				want.Against, b.compared[want.ID] = entry.ID, entry
			}
			b.toRun = append(b.toRun, want)
		}
	}
}

// sendWants first retains the hits, which the wanted steps may have as inputs.
func (b *Build) sendWants(ctx context.Context) error {
	wants := b.toRun
	if b.toRun = nil; len(wants) == 0 {
		return nil
	}
	err := b.retainHits(ctx)
	if err == nil {
		b.world.Want(wants)
		return nil
	}
	for _, want := range wants { // the graph starts again, or the build ends
		b.graph.answer(step.Answer{ID: want.ID})
	}
	return err
}

func (b *Build) hear(ctx context.Context, news News) error {
	var missing []content.Ref
	var heldUp step.ID
	for _, answer := range news.Answers {
		if answer.Entry != nil {
			delete(b.lost, answer.Entry.ID)
			delete(b.compared, answer.ID)
			if b.request.Check {
				b.checked[answer.Entry.ID] = true
			}
			b.noteRun(answer)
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

func (b *Build) accepts(_ step.ID, entry *step.Entry, _ string) bool { return b.trusts(entry) }

func (*Build) endsAtFailure() bool { return true }
