package admission

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// Each build is configured for 8 s, and then needs a tenth of a second of the schedulers. Twice that much is offered.
func TestTwiceTheCapacityIsCarriedAtFullSpeedWithAShortLine(t *testing.T) {
	const tick, configure, ticks = 100 * time.Millisecond, 80, 3000
	gate, now := NewGate(0), time.Time{}
	var ready []int // the ticks at which the unfinished builds need the schedulers
	var carried, longest, refused, late int
	offer := func(at int, id string) {
		if gate.Check(Applicant{ID: id, User: id}, Pressure{}, now) != nil {
			refused++
			return
		}
		gate.Enter("")
		ready = append(ready, at+configure)
	}
	play := func(from, to int, offers func(at int) int) {
		for at := from; at < to; at++ {
			for i := range offers(at) {
				offer(at, fmt.Sprint(at, "/", i))
			}
			wait := 0
			if len(ready) > 0 && ready[0] <= at {
				wait, ready, carried = at-ready[0], slices.Delete(ready, 0, 1), carried+1
				gate.Leave("")
			}
			now, longest = now.Add(tick), max(longest, wait)
			if late++; wait < 2 {
				late = 0
			}
			gate.NoteDelay(tick, time.Duration(min(late/20, 1)*wait)*tick) // once it has stood for 2 s
		}
	}
	twice := func(int) int { return 2 }
	play(0, 600, twice)
	carried, longest = 0, 0
	if play(600, ticks, twice); carried < (ticks-600)*9/10 || longest > 50 {
		t.Errorf("it carried %d builds in %d ticks, of which one waited for %d", carried, ticks-600, longest)
	}
	half := func(at int) int { return at % 2 }
	play(ticks, ticks+50, half)
	refused = 0
	if play(ticks+50, ticks+1000, half); refused > 0 || gate.window.builds != 0 {
		t.Errorf("at half of the capacity it refused %d builds, and has a window of %v", refused, gate.window.builds)
	}
}

func TestAFewLargeBuildsShutNobodyOut(t *testing.T) {
	gate := NewGate(0)
	gate.Enter("hog")
	for range 1000 {
		gate.NoteDelay(time.Second, time.Second)
	}
	if refusal := gate.Check(Applicant{ID: "small", User: "ada"}, Pressure{}, time.Time{}); refusal != nil {
		t.Error(refusal.Reason)
	}
}

func TestAPassingWaitRefusesBuildsOnlyForAsLongAgain(t *testing.T) {
	for delay, want := range map[time.Duration]int{300 * time.Millisecond: 0, 2 * time.Second: 3} {
		gate, refusing := NewGate(0), 0
		for second := range 60 { // ever more builds are in flight, as in the first minute of a peak
			for range 40 {
				gate.Enter("")
			}
			if gate.NoteDelay(time.Second, delay*time.Duration(max(1-second/2, 0))); gate.window.builds > 0 {
				refusing++
			}
		}
		if refusing != want {
			t.Errorf("after 2 s with a wait of %v, there was a window for %d s", delay, refusing)
		}
	}
}
