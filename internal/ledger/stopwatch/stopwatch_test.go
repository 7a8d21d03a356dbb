package stopwatch

import (
	"os"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A machine gains one part in `fast`, unless that is 0.
type machine struct {
	now    *time.Duration
	fast   time.Duration
	anchor Anchor
}

func (m *machine) Keep(a Anchor) { m.anchor = a }
func (m *machine) Kept() Anchor  { return m.anchor }

func (m *machine) Uptime() time.Duration {
	if m.fast == 0 {
		return *m.now
	}
	return *m.now + *m.now/m.fast
}

// pair returns the leader of term 1, whose stopwatch has just started, and a follower that has yet to hear of it.
func pair(fast time.Duration) (now *time.Duration, leader, follower *Stopwatch) {
	now = new(time.Hour)
	leader, follower = New(&machine{now: now}), New(&machine{now: now, fast: fast})
	leader.Elected(1, 0)
	leader.Lead(0, 0)
	return now, leader, follower
}

func answer(from, to *Stopwatch) *wire.StopwatchReading {
	reading := from.Read()
	reading.Echo = to.Read().GetUptime()
	return reading
}

func expect(t *testing.T, s *Stopwatch, counted time.Duration, broken uint64) {
	t.Helper()
	if r := s.Read(); (time.Duration(r.GetCounted())-counted).Abs() > step.Tick || r.GetBreak() != broken {
		t.Errorf("got %v and a break at %d, want %v and %d", time.Duration(r.GetCounted()), r.GetBreak(), counted, broken)
	}
}

func TestALateReadingSetsNoCopyBack(t *testing.T) {
	now, leader, follower := pair(0)
	late := answer(leader, follower)
	follower.Hear(answer(leader, follower), 1, true)
	*now += time.Minute
	follower.Hear(late, 1, true)
	follower.Elected(2, 1)
	follower.Lead(0, 7)
	expect(t, follower, time.Minute, 0)
}

func TestALeaderThatHasOnlyALateReadingMakesABreak(t *testing.T) {
	now, leader, follower := pair(0)
	late := answer(leader, follower)
	*now += time.Minute
	follower.Hear(late, 1, true)
	follower.Elected(2, 1)
	follower.Lead(0, 7)
	expect(t, follower, 0, 7)
}

// Term 2 may have lost the hour, so its entries would look that much older than they are.
func TestACopyFromBeforeTheLastTermIsNotUsed(t *testing.T) {
	now, leader, follower := pair(0)
	follower.Hear(answer(leader, follower), 1, true)
	*now += time.Hour
	follower.Elected(3, 2)
	follower.Lead(step.Ticks(time.Minute/step.Tick), 7)
	expect(t, follower, time.Minute, 7)
}

func TestTheLeaderHoldsBackAFastFollower(t *testing.T) {
	now, leader, follower := pair(2000)
	for range 24 {
		*now += time.Hour
		follower.Hear(answer(leader, follower), 1, true)
	}
	expect(t, follower, 24*time.Hour, 0)
}

func TestAnAnchorIsKeptOnlyWholeAndForItsBoot(t *testing.T) {
	clock, err := OpenClock(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	anchor, rebooted := Anchor{3, -time.Hour, 9}, clock.(kernel)
	rebooted.boot = []byte("another")
	if clock.Keep(anchor); clock.Kept() != anchor || rebooted.Kept() != (Anchor{}) {
		t.Errorf("it reads %v, and after a reboot %v", clock.Kept(), rebooted.Kept())
	}
	data := clock.(kernel).encode(anchor)
	data[9]++
	if err := os.WriteFile(rebooted.path, data, 0o600); err != nil || clock.Kept() != (Anchor{}) {
		t.Errorf("a damaged file reads %v: %v", clock.Kept(), err)
	}
}
