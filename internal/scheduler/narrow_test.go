package scheduler

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrylabs/quarry/internal/ledger"
	"github.com/quarrylabs/quarry/internal/rpc"
)

func TestABuildersSilenceIsExcusedOnlyBehindANarrowLinkAndNotForEver(t *testing.T) {
	defer rpc.SetNarrow(false)
	synctest.Test(t, func(t *testing.T) {
		heard, excused := newSignal(), newSignal()
		go excuseWhileNarrow(t.Context(), heard, excused.raise)
		expect := func(when string, want bool) {
			if synctest.Wait(); len(excused) > 0 {
				<-excused
			}
			if time.Sleep(time.Second); len(excused) > 0 != want {
				t.Errorf("%s, excused is %v", when, !want)
			}
		}
		expect("on a wide link", false)
		rpc.SetNarrow(true)
		expect("on a narrow link", true)
		time.Sleep(rpc.NarrowSilence)
		expect("after a long silence", false)
		heard.raise()
		expect("after a word", true)
	})
}

func TestASchedulerBehindANarrowLinkGetsNoCell(t *testing.T) {
	for _, narrow := range []bool{false, true} {
		if fit := isFitToHost(ledger.PeerStatus{Up: true, Synced: true, Narrow: narrow}); fit == narrow {
			t.Errorf("narrow: %v, and fit: %v", narrow, fit)
		}
	}
}
