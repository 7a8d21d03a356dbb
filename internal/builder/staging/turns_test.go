package staging

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/quarrylabs/quarry/internal/localcache/trees"
)

func TestLaterRunsOfABusyTreeDoNotKeepAnotherOffTheShelf(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		busy, other := treeOf(t, "a"), treeOf(t, "b")
		s := &shelf{
			prefix:  t.TempDir() + "/",
			budget:  room(busy),
			largest: 1 << 20,
			write:   func(context.Context, copied, copied) error { return nil },
		}
		open := func(ctx context.Context, tree *trees.Tree) chan func() {
			opened := make(chan func(), 1)
			go func() {
				if _, release, err := s.open(ctx, tree); err == nil {
					opened <- release
				}
			}()
			synctest.Wait()
			return opened
		}
		ctx := t.Context()
		brief, giveUp := context.WithCancel(ctx)
		first, _, waiting := open(ctx, busy), open(brief, other), open(ctx, other)
		later, last := open(ctx, busy), open(ctx, other)
		giveUp()
		(<-first)()
		if synctest.Wait(); len(waiting) == 0 || len(last) == 0 {
			t.Fatal("a later run kept those that waited out")
		}
		(<-waiting)()
		(<-last)()
		<-later
	})
}
