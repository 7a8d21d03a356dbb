package scheduler

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestALargeLineHasABatchOfItsOwn(t *testing.T) {
	small, large := &wire.StepLine{Name: []byte("a")}, &wire.StepLine{Name: make([]byte, bytesPerBatch)}
	lines := append([]*wire.StepLine{small, small, large, large}, slices.Repeat([]*wire.StepLine{small}, linesPerBatch+1)...)
	var sizes []int
	for batch := range inBatches(slices.Values(lines)) {
		sizes = append(sizes, len(batch))
	}
	if want := []int{2, 1, 1, linesPerBatch, 1}; !slices.Equal(sizes, want) {
		t.Fatalf("got batches of %v lines, want %v", sizes, want)
	}
}

func TestLargeAnswersWaitForEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		room, huge := newAnswerRoom(1<<30), &wire.Progress{Total: 2_000_000}
		first, endFirst := context.WithCancel(t.Context())
		if _, err := room.reserve(first, first, huge); err != nil {
			t.Fatal(err)
		}
		second := make(chan error, 1)
		go func() {
			_, err := room.reserve(t.Context(), t.Context(), huge)
			second <- err
		}()
		if synctest.Wait(); len(second) > 0 {
			t.Error("both are under way")
		}
		if endFirst(); <-second != nil {
			t.Fatal("the second got no room")
		}
	})
}

type silentStore struct{ content.Store }

func (silentStore) Fetch(ctx context.Context, _ []content.Ref, _ func(content.Ref, []byte) error) error {
	<-ctx.Done()
	return ctx.Err()
}

func (silentStore) Retain(ctx context.Context, _ []content.Ref) ([]content.Receipt, []content.Ref, error) {
	<-ctx.Done()
	return nil, nil, ctx.Err()
}

func TestAQuestionNamesACacheThatCannotStamp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		looks := 0
		unwritable := func() bool { looks++; return looks%2 == 0 || looks > 100 }
		store := impatientStore{Store: silentStore{}, unwritable: unwritable}
		if _, _, err := store.Retain(t.Context(), nil); !errors.Is(err, errNoStamps) || looks < 100 {
			t.Fatalf("got %v after %d looks", err, looks)
		}
	})
}

func TestAQuestionNamesADeadCache(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		looks := 0
		store := impatientStore{Store: silentStore{}, allDead: func() bool { looks++; return looks > 3 }}
		if err := store.Fetch(t.Context(), nil, nil); !errors.Is(err, errNoCache) || looks != 4 {
			t.Fatalf("got %v after %d looks", err, looks)
		}
	})
}
