package intruders

import (
	"syscall"
	"testing"
	"time"
)

// A script is a source that tells its events once.
type script []event

func (s *script) read(events []event) []event {
	events, *s = append(events, *s...), nil
	return events
}

func TestAStrangerIsOnlySuspectOnceEventsWereLost(t *testing.T) {
	const first, child, stranger = 1, 2, 3
	own := event{kind: signalled, thread: child, other: child, signal: syscall.SIGUSR1}
	strange := event{kind: signalled, thread: stranger, other: child, signal: syscall.SIGUSR1}
	for name, c := range map[string]struct {
		events []event
		want   Findings
	}{
		"a stranger":              {[]event{strange}, Findings{Intruder: syscall.SIGUSR1}},
		"a stranger, then a loss": {[]event{strange, {kind: lost}}, Findings{Intruder: syscall.SIGUSR1, Lossy: true}},
		"a loss, then a stranger": {[]event{{kind: lost}, strange}, Findings{Suspect: true, Lossy: true}},
		"a loss, then its own":    {[]event{{kind: lost}, own}, Findings{Lossy: true}},
	} {
		source := new(script)
		w := &Watcher{source: source, exact: true, runs: map[string]*Run{}, threads: map[int32]*Run{}, timer: time.NewTimer(time.Hour)}
		r := w.Begin()
		*source = append(script{{kind: renamed, thread: first, name: r.Name}, {kind: forked, thread: first, other: child}}, c.events...)
		if got := w.End(r); got != c.want {
			t.Errorf("%s: found %+v, want %+v", name, got, c.want)
		}
	}
}
