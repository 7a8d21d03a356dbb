package inflight_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrylabs/quarry/internal/cache/inflight"
)

type taker = func(context.Context, int64) (func(), error)

func takerOf(account *inflight.Account, way inflight.Way) taker {
	return map[inflight.Way]taker{inflight.In: account.Receive, inflight.Out: account.Send}[way]
}

// newcomers asks on a new connection each time, which has passed a trial if they are quick.
func newcomers(budget *inflight.Budget, way inflight.Way, quick bool) taker {
	return func(ctx context.Context, bytes int64) (func(), error) {
		account := budget.Open()
		if quick {
			account.Pass(way)
		}
		return takerOf(account, way)(ctx, bytes)
	}
}

// withFullRoom runs a test for each direction, whose common room is held by slow transfers.
func withFullRoom(t *testing.T, test func(t *testing.T, budget *inflight.Budget, way inflight.Way, slow []func())) {
	for way := range inflight.Out + 1 {
		synctest.Test(t, func(t *testing.T) {
			budget := inflight.New(eachWay, 1, keptEachWay)
			test(t, budget, way, begin(t.Context(), newcomers(budget, way, false)))
		})
	}
}

func TestTheKeptRoomIsBoundedAndOnlyForLinksThatHaveJustBeenQuickThatWay(t *testing.T) {
	withFullRoom(t, func(t *testing.T, budget *inflight.Budget, way inflight.Way, _ []func()) {
		expect := func(who string, take taker, want int) {
			got := begin(t.Context(), take)
			if len(got) != want {
				t.Errorf("in the direction %d, %s got %d and not %d", way, who, len(got), want)
			}
			for _, release := range got {
				release()
			}
		}
		account := budget.Open()
		account.Pass(inflight.Out - way)
		expect("a link that is quick the other way", takerOf(account, way), 0)
		account.Pass(way)
		expect("one quick link", takerOf(account, way), 2)
		expect("all quick links", newcomers(budget, way, true), keptEachWay)
		time.Sleep(time.Minute)
		expect("a link that was once quick", takerOf(account, way), 0)
	})
}

func TestQuickLinksTakeNoRoomFromSlowOnes(t *testing.T) {
	withFullRoom(t, func(t *testing.T, budget *inflight.Budget, way inflight.Way, slow []func()) {
		begin(t.Context(), newcomers(budget, way, true))
		slow[0]()
		if got := begin(t.Context(), newcomers(budget, way, false)); len(got) != 1 {
			t.Errorf("in the direction %d, %d slow transfers took the place of one", way, len(got))
		}
	})
}

func TestAClosedConnectionGivesBackItsKeptAnswersOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := inflight.New(0, 1, keptEachWay)
		account := budget.Open()
		account.Pass(inflight.Out)
		held := begin(t.Context(), account.Send)
		account.Close()
		held[0]()
		if got := begin(t.Context(), newcomers(budget, inflight.Out, true)); len(got) != keptEachWay {
			t.Errorf("the kept room has %d bytes", len(got))
		}
	})
}

func TestOnlyThoseWhoGetNothingInALineThatStandsAreAskedForATrial(t *testing.T) {
	const chunk = 64 << 20
	synctest.Test(t, func(t *testing.T) {
		budget := inflight.New(chunk, 1, chunk)
		holder, next, last := budget.Open(), budget.Open(), budget.Open()
		expect := func(who string, account *inflight.Account, want bool) {
			if synctest.Wait(); account.NeedsTrial(inflight.Out) != want || account.NeedsTrial(inflight.In) {
				t.Errorf("%s is asked: %t", who, !want)
			}
		}
		release, _ := holder.Send(t.Context(), chunk)
		for _, account := range []*inflight.Account{next, last, holder} {
			go func() { _, _ = account.Send(t.Context(), chunk) }()
			expect("one who has just come", account, false)
		}
		time.Sleep(time.Second)
		expect("one who waits", last, true)
		expect("one who has some room", holder, false)
		expect("one who wants nothing", budget.Open(), false)
		release()
		expect("one in a line that moves", last, false)
		time.Sleep(2 * time.Second)
		expect("one in a line that has stopped", last, true)
		last.Pass(inflight.Out)
		expect("one who has passed", last, false)
	})
}
