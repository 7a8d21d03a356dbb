// Package load brings the content that a graph needs from the cache into its working set.
// Builds that need the same blob at once fetch it once.
package load

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator/graph"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

// A World is what a Loader waits for.
type World interface {
	Sleeper
	Fetch(ctx context.Context, refs []content.Ref, receive func(content.Ref, []byte) error) error
	// Occupy says how much memory the build holds in all, or is about to. It returns an error if there is no room.
	Occupy(ctx context.Context, bytes int64) error
	// Room is the memory that a build's limits go by.
	Room() int64
}

// A Loader serves one graph.
type Loader struct {
	*graph.WorkingSet
	graph   *graph.Graph
	fetches *Claims
	world   World

	firstNames map[content.Digest]string // of the pages that Whole is fetching
}

// New takes the claims on fetches that all of a scheduler's builds share.
func New(g *graph.Graph, fetches *Claims, world World) *Loader {
	return &Loader{WorkingSet: g.WorkingSet(), graph: g, fetches: fetches, world: world}
}

// Whole is Blobs that also loads all pages of the recipes that may be opened, in a second round trip.
func (l *Loader) Whole(ctx context.Context, blobs []content.Node) error {
	return l.withPages(ctx, blobs, l.graph.Recipes.MayOpen)
}

// Ahead brings whole recipes into the memo cache, for a graph that holds nothing and has yet to ask for them.
// Whatever goes wrong here is met again by the fetch that counts.
func (l *Loader) Ahead(ctx context.Context, recipes []content.Node) {
	_ = l.withPages(ctx, recipes, func(content.Node, *recipe.Root) bool { return true })
	l.Release()
}

func (l *Loader) withPages(
	ctx context.Context, blobs []content.Node, needsPages func(content.Node, *recipe.Root) bool,
) error {
	first := l.Blobs(ctx, blobs)
	if err := IgnoreMissing(first); err != nil {
		return err
	}
	var pages []content.Node
	l.firstNames = map[content.Digest]string{}
	defer func() { l.firstNames = nil }()
	for _, blob := range blobs {
		if blob.Kind != content.KindRecipe {
			continue
		}
		if page := l.Page(blob); page != nil && needsPages(blob, page.Root) {
			for _, ref := range page.Root.Pages {
				if blob := (content.Node{Ref: ref.Ref, Kind: graph.KindPage}); !l.Pin(blob) {
					pages, l.firstNames[ref.Digest] = append(pages, blob), ref.FirstName
				}
			}
		}
	}
	return joinMissing(first, l.Blobs(ctx, pages))
}

// Blobs pins directories, pages, and the first pages of recipes. If some are missing, it still pins the others.
func (l *Loader) Blobs(ctx context.Context, blobs []content.Node) error {
	ticket, own := NewTicket(l.world), newBatch()
	var awaited []content.Node
	for _, blob := range blobs {
		switch {
		case l.Pin(blob):
		case own.kinds[blob.Ref] != nil:
			own.add(blob)
		case !l.fetches.Claim(blob.Digest, ticket):
			awaited = append(awaited, blob)
		default:
			if l.Pin(blob) { // another's claim has just ended
				l.fetches.Release(blob.Digest)
			} else {
				own.claimed[blob.Digest] = struct{}{}
				own.add(blob)
			}
		}
	}
	first := l.fetchBatch(ctx, own)
	if len(awaited) == 0 || IgnoreMissing(first) != nil {
		return first
	}
	if err := ticket.Wait(ctx); err != nil {
		return err
	}
	rest := newBatch()
	for _, blob := range awaited {
		if !l.Pin(blob) {
			rest.add(blob)
		}
	}
	return joinMissing(first, l.fetchBatch(ctx, rest))
}

// Fitting is the graph's.
func (l *Loader) Fitting(blobs []content.Node) int { return l.graph.Stalls.Fitting(blobs) }

// A batch is the blobs of one round trip.
type batch struct {
	refs    []content.Ref
	kinds   map[content.Ref][]content.Kind
	claimed map[content.Digest]struct{}
}

func newBatch() *batch {
	return &batch{kinds: map[content.Ref][]content.Kind{}, claimed: map[content.Digest]struct{}{}}
}

func (b *batch) add(blob content.Node) {
	kinds := b.kinds[blob.Ref]
	if kinds == nil {
		b.refs = append(b.refs, blob.Ref)
	}
	if !slices.Contains(kinds, blob.Kind) {
		b.kinds[blob.Ref] = append(kinds, blob.Kind)
	}
}

func (l *Loader) fetchBatch(ctx context.Context, b *batch) error {
	var mu sync.Mutex // guards the working set and b.claimed
	release := func(digest content.Digest) {
		mu.Lock()
		defer mu.Unlock()
		if _, claimed := b.claimed[digest]; claimed {
			delete(b.claimed, digest)
			l.fetches.Release(digest)
		}
	}
	defer func() {
		for _, ref := range b.refs {
			release(ref.Digest)
		}
	}()
	isDirectory := func(ref content.Ref) bool { return b.kinds[ref][0] == content.KindDirectory }
	return l.fetch(content.Borrowing(ctx), b.refs, isDirectory, func(ref content.Ref, data []byte) error {
		for _, kind := range b.kinds[ref] {
			directory, page, err := l.decode(kind, ref, data)
			if err != nil {
				return step.Fail(step.InvalidRecipe, "%s: %v", ref.Digest, err)
			}
			if mu.Lock(); page != nil {
				l.AddPage(ref.Digest, page)
			} else {
				l.AddDirectory(directory)
			}
			mu.Unlock()
		}
		release(ref.Digest)
		return nil
	})
}

func (l *Loader) decode(kind content.Kind, ref content.Ref, data []byte) (directory *content.Directory, page *graph.Page, err error) {
	if kind == content.KindRecipe || kind == graph.KindPage {
		page, err = l.ReadPage(content.Node{Ref: ref, Kind: kind}, l.firstNames[ref.Digest], data)
	} else {
		directory, err = content.DecodeDirectory(data)
	}
	return directory, page, err
}

// Fetch checks the sizes against the build's limit and the scheduler's memory before it asks for a byte.
func (l *Loader) Fetch(ctx context.Context, refs []content.Ref, receive func(content.Ref, []byte) error) error {
	return l.fetch(ctx, refs, func(content.Ref) bool { return false }, receive)
}

func (l *Loader) fetch(ctx context.Context, refs []content.Ref, isDirectory func(content.Ref) bool, receive func(content.Ref, []byte) error) error {
	if len(refs) == 0 {
		return nil
	}
	for _, ref := range refs {
		if err := l.graph.Stalls.Fetching(ref.Size, isDirectory(ref)); err != nil {
			return err
		}
	}
	if err := l.Occupy(ctx); err != nil {
		return err
	}
	return l.world.Fetch(content.Urgently(ctx), refs, receive)
}

// Occupy reports the memory that the graph holds now.
func (l *Loader) Occupy(ctx context.Context) error { return l.world.Occupy(ctx, l.graph.Footprint()) }

// IgnoreMissing returns nil in place of a *content.MissingError.
func IgnoreMissing(err error) error {
	if _, missing := errors.AsType[*content.MissingError](err); missing {
		return nil
	}
	return err
}

// joinMissing takes a first that is nil or a *content.MissingError.
func joinMissing(first, second error) error {
	earlier, _ := errors.AsType[*content.MissingError](first)
	later, missing := errors.AsType[*content.MissingError](second)
	switch {
	case second == nil:
		return first
	case missing && earlier != nil:
		return &content.MissingError{Refs: slices.Concat(earlier.Refs, later.Refs)}
	}
	return second
}
