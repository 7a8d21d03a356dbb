package leader

import "time"

// Death takes a scheduler's builds and cells at once. It is judged by the ledger's pulses, which no working loop sends.
// One that lives and serves them badly has a faulty link or disk, or has too much to do. In the last case a move only
// makes the next one slow. So all such moves share one budget. See journal/moving-builds.md.
const (
	// moveSpacing lets the effect of one move show before another scheduler is blamed. It is a part of the 5 s that a
	// faulty link may add, if the first blame fell on the link's other end.
	moveSpacing = time.Second
	// overloadPatience is how long trouble is put down to an overload that came before it. It is also how long that
	// counts after the last overdue line, and the spacing of moves meanwhile.
	overloadPatience = 10 * time.Second
	// overloadSilence is for how long the pulses may pause in an overload. A full process stalls for a second now and
	// then. One that is killed closes its streams, which acts at once.
	overloadSilence = 2 * time.Second
)

// A budget lets one living scheduler lose work at a time. Its times are on the leader's clock of ticks.
type budget struct {
	loser string
	until time.Duration // no other may lose any

	overloadedSince, overloadedUntil time.Duration
}

// noteOverload says that no evaluator has room for another build.
func (b *budget) noteOverload(now time.Duration) {
	if !b.isOverloaded(now) {
		b.overloadedSince = now
	}
	b.overloadedUntil = now + overloadPatience
}

func (b *budget) isOverloaded(now time.Duration) bool { return now < b.overloadedUntil }

// excuses reports whether a scheduler whose pulses have stopped, and that was last heard then, may only have stalled.
func (b *budget) excuses(heard, now time.Duration) bool {
	return b.explains(heard, now) && now-heard < overloadSilence
}

// explains reports whether an overload accounts for trouble that has lasted since some time. Trouble that came first
// is more likely the cause of the overdue lines.
func (b *budget) explains(since, now time.Duration) bool {
	return b.isOverloaded(now) && b.overloadedSince <= since && now-since < overloadPatience
}

// spend reports whether a scheduler may lose work now, and notes that it does.
func (b *budget) spend(name string, now time.Duration) bool {
	if name != b.loser && now < b.until {
		return false
	}
	if name == b.loser && now < b.until+moveSpacing { // one that goes on losing work leaves others a turn
		return true
	}
	if b.loser, b.until = name, now+moveSpacing; b.isOverloaded(now) {
		b.until = now + overloadPatience
	}
	return true
}
