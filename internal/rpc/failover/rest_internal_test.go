package failover

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestANewCallEndsARestAndALongWaitDoesNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		link := new(Link)
		rest := func() time.Duration {
			began := time.Now()
			link.stayAway(ctx, longestRest)
			return time.Since(began)
		}
		time.AfterFunc(time.Second, func() { _ = link.Do(ctx, 0, nil) }) // it waits for a leader until the test ends
		if took := rest(); took > time.Second+rewatchPause {
			t.Errorf("a new call waited for the end of a rest of %v", took)
		}
		if time.Sleep(shortCall); rest() != longestRest {
			t.Error("a call that only waits ended a rest")
		}
	})
}
