package query

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/memo"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A Cache keeps the views of the builds that were last asked about. It is safe for concurrent use.
type Cache struct {
	memo      *evaluator.Memo
	limit     int64
	views     *memo.Table[*slot]
	oversized atomic.Pointer[slot]
}

const slotBytes = 4 << 10

// A slot lends its view to one question at a time.
type slot struct {
	view  chan *View // holds nil if there is none yet
	bytes int64
}

// NewCache returns a Cache whose views hold about limit bytes at most, beside what Oversized says.
func NewCache(limit int64, shared *evaluator.Memo) *Cache {
	return &Cache{memo: shared, limit: limit, views: memo.New(limit, func(s *slot) int64 { return s.bytes })}
}

// Ask lends question the view of a build, as the ledger's record has it.
func (c *Cache) Ask(ctx context.Context, record *wire.Build, world World, question func(*View) error) error {
	request, ending, key := evaluator.RequestOf(record), EndingOf(record), keyOf(record)
	fresh := &slot{view: make(chan *View, 1), bytes: slotBytes}
	fresh.view <- nil
	s := c.views.Add(key, fresh)
	var view, kept *View
	select {
	case view = <-s.view:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { c.keep(key, s, kept) }()
	if view == nil {
		view = NewView(request, ending, c.memo, world)
	} else if err := world.Occupy(ctx, view.needed); err != nil { // a later refusal would cost the view
		kept = view
		return err
	}
	view.use(world)
	if err := question(view); err != nil {
		return err
	}
	view.needed = view.graph.Footprint()
	view.graph.Rest()
	view.world, view.loader, kept = nil, nil, view
	return nil
}

// keep puts a view, or nil, back in its slot.
func (c *Cache) keep(key content.Digest, s *slot, view *View) {
	bytes := int64(slotBytes)
	if view != nil {
		bytes += view.graph.Kept() + view.ending.weigh() + view.ending.Matches.Size
	}
	if s.view <- view; bytes > c.limit {
		c.setOversized(&slot{view: s.view, bytes: bytes})
	} else if bytes > s.bytes+s.bytes/4 {
		c.views.Replace(key, &slot{view: s.view, bytes: bytes})
	}
}

// Oversized returns the memory of the one view that is kept although it outweighs the limit, or 0.
func (c *Cache) Oversized() int64 {
	if s := c.oversized.Load(); s != nil {
		return s.bytes
	}
	return 0
}

// DropOversized lets go of that view.
func (c *Cache) DropOversized() { c.setOversized(nil) }

func (c *Cache) setOversized(s *slot) {
	if old := c.oversized.Swap(s); old != nil && (s == nil || old.view != s.view) {
		select {
		case <-old.view:
			old.view <- nil
		default: // it is lent, and comes back through keep
		}
	}
}

// weigh estimates the memory that the failures hold.
func (e *Ending) weigh() (bytes int64) {
	const failureBytes, stringBytes = 400, 16
	for _, failure := range e.Failures {
		bytes += int64(failureBytes + len(failure.Message) + len(failure.Step) + len(failure.Observed))
		for _, name := range failure.Chain {
			bytes += int64(stringBytes + len(name))
		}
	}
	return bytes
}

// keyOf changes when the build ends, at a lapse, and with its images. The id alone is used again once a build is forgotten.
func keyOf(record *wire.Build) content.Digest {
	text := fmt.Appendf(nil, "%s %d %s", record.GetId(), record.GetAcceptedIndex(), record.State())
	text = fmt.Append(text, record.GetLapsedIndex(), " ")
	for _, image := range record.GetImages() {
		text = append(append(text, image.GetPlatform()...), image.GetImage()...)
	}
	return content.Sum(text)
}
