package beat

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestABeatFallsOnThoseOfItsDivisors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		<-After(time.Second)
		if got := Until(250 * time.Millisecond); got != 250*time.Millisecond {
			t.Errorf("on a beat, the next is in %v", got)
		}
		time.Sleep(260 * time.Millisecond)
		if got := Until(250 * time.Millisecond); got != 240*time.Millisecond {
			t.Errorf("10 ms after a beat, the next is in %v", got)
		}
	})
}
