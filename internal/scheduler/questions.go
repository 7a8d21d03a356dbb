package scheduler

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator/query"
	"github.com/quarrylabs/quarry/internal/evaluator/shard"
	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/wire"
)

// answer is lead for a question about builds. A leader that is cut off may have a successor, under whom they went on.
func (s *scheduler) answer(ctx context.Context, question func(context.Context, *term) error) error {
	return s.lead(ctx, func(ctx context.Context, t *term) error {
		if err := t.ledger.Leads(ctx); err != nil {
			return err
		}
		return question(ctx, t)
	})
}

// query lends question the view of a build, as far as that has come. It may call it again: see Shard.Query.
func (s *scheduler) query(ctx context.Context, record *wire.Build, question func(*query.View) error) error {
	store := s.storeForQuestions()
	store.trustsRestarts = true
	return s.inTurn(ctx, store, func(asker shard.Asker) error { return s.shard.Query(ctx, asker, record, question) })
}

func (s *scheduler) fetch(ctx context.Context, ref content.Ref) (data []byte, err error) {
	err = s.storeForQuestions().Fetch(ctx, []content.Ref{ref}, func(_ content.Ref, fetched []byte) error {
		data = fetched
		return nil
	})
	return data, err
}

// put stores a blob that tells of a build.
func (s *scheduler) put(ctx context.Context, data []byte) (content.Ref, error) {
	blob, bundle := content.BytesBlob(data), new(content.Bundle)
	bundle.Add(blob)
	return blob.Ref, whileWritable(ctx, s.unwritable, func(ctx context.Context) error {
		_, err := s.store.Upload(ctx, bundle, []content.Ref{blob.Ref})
		return err
	})
}

func (s *scheduler) unwritable() bool { return !s.caches.Writable() }

var (
	errNoCache  = errors.New("no cache node answers, and they have the build's recipes and logs: 'quarry status' shows them")
	errNoStamps = errors.New("too few cache nodes work to keep what this build lists: 'quarry status' shows them")
	errNoProof  = errors.New("only a cache node that is down may have this build's files: 'quarry status' shows it")
)

// An impatientStore gives up once the cache cannot do what is asked. A build waits for its return, but whoever asks must be able to give up.
type impatientStore struct {
	content.Store
	allDead    func() bool
	someDead   func() bool
	unwritable func() bool
	// trustsRestarts takes the word of nodes that have restarted unharmed, once the node that they cannot ask is dead.
	trustsRestarts bool
	unheard        func(nodes int) // as in content.Presumption
}

func (s *scheduler) storeForQuestions() impatientStore {
	allDead := func() bool { return s.caches.Dead() >= len(s.roster.Members().Caches) }
	someDead := func() bool { return s.caches.Dead() > 0 }
	return impatientStore{Store: s.store, allDead: allDead, someDead: someDead, unwritable: s.unwritable}
}

func (s impatientStore) Fetch(ctx context.Context, refs []content.Ref, receive func(content.Ref, []byte) error) error {
	return s.settle(ctx, func(ctx context.Context) error {
		fetch := func(ctx context.Context) error { return s.Store.Fetch(ctx, refs, receive) }
		err := giveUpWhen(ctx, s.allDead, errNoCache, fetch)
		if missing, some := errors.AsType[*content.MissingError](err); some {
			refs = missing.Refs
		}
		return err
	})
}

func (s impatientStore) Retain(ctx context.Context, refs []content.Ref) (receipts []content.Receipt, missing []content.Ref, err error) {
	err = s.settle(ctx, func(ctx context.Context) error {
		return whileWritable(ctx, s.unwritable, func(ctx context.Context) error {
			got, lacking, err := s.Store.Retain(ctx, refs)
			if err == nil {
				receipts, missing = got, lacking
			}
			return err
		})
	})
	return receipts, missing, err
}

// settle lets a call presume. If it had to, it is repeated for proof, but not for longer than every node lives.
func (s impatientStore) settle(ctx context.Context, call func(context.Context) error) error {
	unproved := content.Presumption{OnSilence: s.unheard}
	presumed := call(content.WithPresumption(ctx, cmp.Or(content.PresumptionOf(ctx), &unproved)))
	if !unproved.Made.Load() || presumed != nil && !isMissing(presumed) {
		return presumed
	}
	err := giveUpWhen(ctx, s.someDead, errNoProof, call)
	if s.trustsRestarts && errors.Is(err, errNoProof) && !unproved.Weak.Load() {
		return presumed
	}
	return err
}

func whileWritable(ctx context.Context, unwritable func() bool, call func(context.Context) error) error {
	const patience = 10 * time.Second // one failed probe makes a node count as unwritable
	writable := time.Now()
	hopeless := func() bool {
		if !unwritable() {
			writable = time.Now()
		}
		return time.Since(writable) > patience
	}
	return giveUpWhen(ctx, hopeless, errNoStamps, call)
}

func giveUpWhen(ctx context.Context, hopeless func() bool, reason error, call func(context.Context) error) error {
	const lookInterval = 5 * leader.TickInterval // long enough for the probes to find a node that has just come back
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func() {
		for sleep(ctx, lookInterval) == nil {
			if hopeless() {
				stop(reason)
			}
		}
	}()
	err := call(ctx)
	if err != nil && errors.Is(context.Cause(ctx), reason) {
		return reason
	}
	return err
}
