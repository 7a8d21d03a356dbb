package inflight_test

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/quarrylabs/quarry/internal/cache/inflight"
)

const eachWay, keptEachWay = 100, 10

// begin has calls ask for one byte each, until one must wait. It returns how many got theirs.
func begin(ctx context.Context, take func(context.Context, int64) (func(), error)) (releases []func()) {
	for {
		ctx, cancel := context.WithCancel(ctx)
		got := make(chan func(), 1)
		go func() {
			release, _ := take(ctx, 1)
			got <- release
		}()
		synctest.Wait()
		cancel()
		release := <-got
		if release == nil {
			return releases
		}
		releases = append(releases, release)
	}
}

func TestBothDirectionsShareOneBudgetAndNeitherShutsTheOtherOut(t *testing.T) {
	for _, c := range []struct {
		order string // of answers, streams and writes
		want  [3]int
	}{{"asw", [3]int{100, 25, 25}}, {"swa", [3]int{75, 25, 50}}, {"was", [3]int{100, 50, 0}}} {
		synctest.Test(t, func(t *testing.T) {
			budget := inflight.New(eachWay, 1, keptEachWay)
			takers := map[rune]func(context.Context, int64) (func(), error){
				's': func(ctx context.Context, bytes int64) (func(), error) { return budget.Open().Receive(ctx, bytes) },
				'a': func(ctx context.Context, bytes int64) (func(), error) { return budget.Open().Send(ctx, bytes) },
				'w': func(_ context.Context, bytes int64) (func(), error) {
					return budget.Open().Admit(bytes, func(free int64) bool { return bytes <= free }), nil
				},
			}
			for range 2 { // all of it comes back
				var all []func()
				for i, kind := range c.order {
					got := begin(t.Context(), takers[kind])
					if all = append(all, got...); len(got) != c.want[i] {
						t.Errorf("in the order %s, %c got %d", c.order, kind, len(got))
					}
				}
				for _, release := range all {
					release()
				}
			}
		})
	}
}

func TestAConnectionsLaterStreamsShareHalfOfTheStreamsRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := inflight.New(eachWay, 1, 0)
		one, other := budget.Open(), budget.Open()
		for range 2 { // all of it comes back
			many, few := begin(t.Context(), one.Receive), begin(t.Context(), other.Receive)
			if len(many) != 1+eachWay*3/8 || len(few) != 1 {
				t.Errorf("one connection got %d streams, and the next %d", len(many), len(few))
			}
			for _, release := range append(many, few...) {
				release()
			}
		}
	})
}
