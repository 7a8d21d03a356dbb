package client

// This file looks for each source of a build that cannot be submitted again, past the marks that an upload trusts.
// Each blob costs a bucket a request: see journal/bugs/marks-over-lost-sources.md.
//
// Invariant: before such a build is offered, this command has found or written each of its blobs, with the stamp
// that the build needs. To keep that out of the wait, it asks about a directory's files as soon as those are hashed.
// See journal/keyed-builds.md.

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/quarrylabs/quarry/internal/client/checkout"
	"github.com/quarrylabs/quarry/internal/content"
)

const (
	// searchedAtOnce is how many files make a question worth its requests, of which each cache node gets one.
	searchedAtOnce = 4096
	// mostQuestions bounds those that are on their way.
	mostQuestions = 8
)

// A search asks the cache about all blobs of one recipe.
type search struct {
	store                 store
	backdate              func() (content.Period, error) // of the build
	following, completing sync.WaitGroup
	covered               map[content.Digest]bool // the directories that were followed, with all that is below them
	recipe                content.Ref             // once it is sealed
	questions             errgroup.Group

	mu     sync.Mutex
	unseen []content.Digest
}

func (c *Client) newSearch(backdate func() (content.Period, error)) *search {
	s := &search{store: c.store, backdate: backdate, covered: map[content.Digest]bool{}}
	s.questions.SetLimit(mostQuestions)
	return s
}

// SealFinal is Seal for a build that will be submitted as Options.Final, with those options.
func (c *Client) SealFinal(ctx context.Context, source Source, options Options) (*Sealed, error) {
	s := c.newSearch(sync.OnceValues(func() (content.Period, error) { return c.backdate(ctx, options) }))
	sealed := &Sealed{source: source, origin: findSource(ctx, source.File), search: s}
	snapshot, err := checkout.SealWatched(ctx, source.File, source.Text, func(progress *checkout.Progress) {
		s.following.Go(func() { s.follow(ctx, progress) })
	})
	if err = sealed.resealAfter(ctx, sealed.take(ctx, snapshot, err)); err == nil {
		s.complete(ctx, sealed)
	}
	return sealed, err
}

// follow asks about the members of directories while they are hashed.
func (s *search) follow(ctx context.Context, progress *checkout.Progress) {
	for directories := progress.Take(searchedAtOnce); len(directories) > 0; directories = progress.Take(searchedAtOnce) {
		digests := make([]content.Digest, 0, searchedAtOnce+searchedAtOnce/8)
		for _, directory := range directories {
			s.covered[directory.Digest] = true
			for i := range directory.Entries {
				if entry := &directory.Entries[i]; entry.Kind != content.KindLink {
					digests = append(digests, entry.Digest)
				}
			}
		}
		s.questions.Go(func() error { s.ask(ctx, digests); return nil })
	}
}

// complete begins to ask about all that no followed directory covers.
func (s *search) complete(ctx context.Context, sealed *Sealed) {
	s.recipe = sealed.recipe
	bundle := sealed.bundle
	s.completing.Go(func() {
		s.following.Wait()
		digests, seen := []content.Digest{s.recipe.Digest}, map[content.Digest]bool{}
		for i := 0; i < len(digests); i++ {
			if _, isTree, _ := bundle.Peek(digests[i]); !isTree || s.covered[digests[i]] {
				continue
			}
			for _, ref := range bundle.Get(digests[i]).Below() {
				if _, _, own := bundle.Peek(ref.Digest); own && !seen[ref.Digest] {
					digests, seen[ref.Digest] = append(digests, ref.Digest), true
				}
			}
		}
		s.ask(ctx, digests)
		_ = s.questions.Wait() // none fails
	})
}

func (s *search) ask(ctx context.Context, digests []content.Digest) {
	unseen := digests // after an error, the closer look reports what is wrong
	if backdate, err := s.backdate(); err == nil {
		if lacking, err := s.store.Glance(content.Relying(ctx, backdate), digests); err == nil {
			unseen = lacking
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unseen = append(s.unseen, unseen...)
}

// mendSources uploads what the cache has lost below the marks that an upload has trusted.
func (c *Client) mendSources(ctx context.Context, sealed *Sealed, upload *content.Upload) error {
	s := sealed.search
	if sealed.search = nil; s == nil || s.recipe != sealed.recipe { // a later upload gets a new search
		s = c.newSearch(func() (content.Period, error) { return upload.Backdate, nil })
		s.complete(ctx, sealed)
	}
	s.completing.Wait()
	doubtful := sealed.notUploaded(s.unseen, upload)
	if len(doubtful) == 0 {
		return nil
	}
	// A wrong miss costs only a closer look, so no silent node is waited for.
	sizes, err := c.store.Sizes(content.WithPresumption(content.Relying(ctx, upload.Backdate), new(content.Presumption)), doubtful)
	if err == nil && slices.Contains(sizes, -1) {
		_, err = c.Restore(ctx, sealed)
	}
	return err
}

// notUploaded drops the blobs that an upload has found or written: the trees that had no mark, and their own files.
func (s *Sealed) notUploaded(digests []content.Digest, upload *content.Upload) []content.Digest {
	isUploaded := map[content.Digest]bool{}
	for _, tree := range upload.Trees {
		isUploaded[tree] = true
		for _, ref := range s.bundle.Get(tree).Below() {
			if _, isTree, _ := s.bundle.Peek(ref.Digest); !isTree {
				isUploaded[ref.Digest] = true
			}
		}
	}
	return slices.DeleteFunc(digests, func(digest content.Digest) bool { return isUploaded[digest] })
}
