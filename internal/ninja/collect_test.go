package ninja

import (
	"context"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
)

// A doubtfulCache has a silent node and a restarted one, and lacks every blob.
type doubtfulCache struct{ content.Store }

func (doubtfulCache) Fetch(ctx context.Context, refs []content.Ref, _ func(content.Ref, []byte) error) error {
	if content.PresumptionOf(ctx) == nil {
		return content.ErrUnavailable
	}
	return &content.MissingError{Refs: refs}
}

func TestALogThatCannotBeProvedGoneIsDoneWithout(t *testing.T) {
	if err := fetchIfKept(t.Context(), doubtfulCache{}, map[content.Ref][]*result{content.RefOf([]byte("log")): nil}, nil); err != nil {
		t.Error(err)
	}
}
