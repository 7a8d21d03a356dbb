package query

import (
	"context"
	"fmt"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/memo"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A Cache keeps the views of the builds that were last asked about. It is safe for concurrent use.
type Cache struct {
	memo  *evaluator.Memo
	limit int64
	views *memo.Table[*slot]
}

// A slot lends its view to one question at a time.
type slot struct {
	view  chan *View // holds nil if there is none yet
	bytes int64
}

// NewCache returns a Cache whose views hold about limit bytes at most.
func NewCache(limit int64, shared *evaluator.Memo) *Cache {
	return &Cache{memo: shared, limit: limit, views: memo.New(limit, func(s *slot) int64 { return s.bytes })}
}

// Ask lends question the view of a build, as the ledger's record has it.
func (c *Cache) Ask(ctx context.Context, record *wire.Build, world World, question func(*View) error) error {
	const slotBytes = 4 << 10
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
	defer func() { s.view <- kept }()
	if view == nil {
		view = NewView(request, ending, c.memo, world)
	}
	view.use(world)
	if err := question(view); err != nil {
		return err
	}
	view.graph.Rest()
	bytes := slotBytes + view.graph.Kept() + view.ending.weigh() + view.ending.Matches.Size
	if bytes > c.limit { // the table would keep two of any weight
		return nil
	}
	view.world, view.loader, kept = nil, nil, view
	if bytes > s.bytes+s.bytes/4 {
		c.views.Replace(key, &slot{view: s.view, bytes: bytes})
	}
	return nil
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
