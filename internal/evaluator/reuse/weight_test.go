package reuse

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/memo/memotest"
	"github.com/quarrylabs/quarry/internal/observe"
)

func TestMatchesWeighWhatTheyKeep(t *testing.T) {
	for _, size := range []int{1, 100} {
		m := NewMemo(1 << 30)
		memotest.Check(t, m.lastMatches, 20_000, func(int) *lastMatch {
			match := &lastMatch{outline: make(observe.Outline, size)}
			match.heldIn.Store(new(content.Ref))
			return match
		})
		memotest.Check(t, m.lists, 5000, func(int) *MatchList { return newMatchList(make([]byte, size*pairBytes)) })
	}
}
