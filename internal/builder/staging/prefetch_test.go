package staging

import (
	"testing"
	"testing/synctest"

	"github.com/quarrylabs/quarry/internal/localcache/trees"
)

func TestAStepWaitsOnlyForTheViewOfLikeInputs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var es expectations
		like := es.add(t.Context(), &trees.Tree{Sketch: trees.Sketch{1}})
		unlike := es.add(t.Context(), &trees.Tree{Sketch: trees.Sketch{1, 2, 3, 4, 5, 6, 7, 8}})
		like.viewing <- struct{}{}
		unlike.viewing <- struct{}{}
		staged := false
		go func() {
			es.fulfil(t.Context(), &trees.Tree{})
			staged = true
		}()
		if synctest.Wait(); staged || like.ctx.Err() == nil {
			t.Fatal("it would take a view beside the one that is being filled")
		}
		<-like.viewing
		if synctest.Wait(); !staged || unlike.ctx.Err() != nil {
			t.Error("it has met the prefetch of another step")
		}
	})
}
