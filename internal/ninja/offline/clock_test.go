package offline

import (
	"testing"
	"time"
)

func TestCopyOfARealTimeIsNotedAlikeWheneverTheEdgeRuns(t *testing.T) {
	written := time.Now().Add(-time.Hour)
	past := history{"/build/a": {Path: "/build/a", Tick: 2 * tick, Clock: written.UnixNano()}}
	for _, delay := range []time.Duration{-1500 * time.Millisecond, time.Minute} {
		c := past.fixedClock()
		c.start = written.Add(delay).UnixNano()
		var copied Change
		if c.read(&copied, written); copied.Time != nil || copied.Tick != 2*tick || copied.Clock != written.UnixNano() {
			t.Errorf("with a clock that starts %s after the file, the copy is noted as %+v", delay, copied)
		}
	}
}
