package staging

import (
	"context"
	"slices"
	"sync"

	"github.com/quarrylabs/quarry/internal/builder/views"
	"github.com/quarrylabs/quarry/internal/localcache/trees"
)

// Prefetch does for some inputs what Stage would, so that staging inputs like them is quick: it fetches their files,
// and leaves an idle view that has been read ahead. With a read set it takes only those files. It calls fetched once
// it needs no more than that from the cache, unless it fails first.
func (s *Stager) Prefetch(ctx context.Context, inputs *trees.Tree, readSet views.ReadSet, fetched func()) error {
	e := s.expected.add(ctx, inputs)
	defer s.expected.remove(e)
	if readSet != "" && s.Views != nil {
		return s.prepareView(e, readSet)
	} else if !s.Blobs.Fits(inputs.Files, inputs.Bytes) { // that would push out more than it saves
		return nil
	}
	hold := s.Blobs.Hold()
	defer hold.Release()
	if err := hold.FetchTree(ctx, inputs); err != nil {
		return err
	}
	if fetched(); s.Views == nil || !s.isReadWhole(inputs) {
		return nil
	}
	return s.prepareView(e, "")
}

func (s *Stager) prepareView(e *expectation, readSet views.ReadSet) error {
	if err := s.readingAhead.Acquire(e.ctx, 1); err != nil {
		return err
	}
	defer s.readingAhead.Release(1)
	e.viewing <- struct{}{}
	defer func() { <-e.viewing }()
	if err := e.ctx.Err(); err != nil {
		return err
	}
	view, err := s.Views.Inputs(e.ctx, e.inputs)
	if err != nil {
		return err
	}
	defer view.Release()
	if err = view.Await(readSet); err == nil {
		s.readAhead(e.ctx, view, readSet, nil)
	}
	return err
}

// An expectation is a Prefetch that is under way. Its step may come before it has ended. A view that is held cannot
// change, so that step would have to fill a new one. Instead it takes the view over, with all that has been read.
type expectation struct {
	inputs  *trees.Tree
	ctx     context.Context // of its work on a view. Its fetching goes on, since the step may be only a like one.
	cancel  context.CancelFunc
	viewing chan struct{} // is full while it may hold a view
}

type expectations struct {
	mu  sync.Mutex
	all []*expectation // replaced and never changed
}

func (es *expectations) add(ctx context.Context, inputs *trees.Tree) *expectation {
	e := &expectation{inputs: inputs, viewing: make(chan struct{}, 1)}
	e.ctx, e.cancel = context.WithCancel(ctx)
	es.mu.Lock()
	defer es.mu.Unlock()
	es.all = append(slices.Clip(es.all), e)
	return e
}

func (es *expectations) remove(e *expectation) {
	e.cancel()
	es.mu.Lock()
	defer es.mu.Unlock()
	es.all = slices.DeleteFunc(slices.Clone(es.all), func(other *expectation) bool { return other == e })
}

// fulfil returns once no Prefetch of inputs like these holds a view, or will take one.
func (es *expectations) fulfil(ctx context.Context, inputs *trees.Tree) {
	es.mu.Lock()
	all := es.all
	es.mu.Unlock()
	for _, e := range slices.Backward(all) { // or one that waits would follow one that has stopped
		if !views.IsNear(e.inputs, inputs) {
			continue
		}
		e.cancel()
		select {
		case e.viewing <- struct{}{}:
			<-e.viewing
		case <-ctx.Done():
		}
	}
}
