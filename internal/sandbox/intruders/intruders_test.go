package intruders

import (
	"encoding/binary"
	"os"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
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

// After the end, the fork that gave the id to another process may be among what was lost.
func TestASignalForAnOldIDOfAStepThatHasEndedIsNotSuspect(t *testing.T) {
	const first, child, stranger, ended = 1, 2, 3, 100
	for sent, suspect := range map[uint64]bool{ended - 1: true, ended + 1: false} {
		source := new(script)
		w := &Watcher{source: source, exact: true, runs: map[string]*Run{}, threads: map[int32]*Run{}, timer: time.NewTimer(time.Hour)}
		r := w.Begin()
		*source = script{
			{kind: lost}, {kind: renamed, thread: first, name: r.Name}, {kind: forked, thread: first, other: child},
			{kind: signalled, time: sent, thread: stranger, other: child, signal: syscall.SIGTERM},
			{kind: signalled, time: ended + 2, thread: stranger, other: child, signal: syscall.SIGTERM},
		}
		r.Ended = ended
		if got := w.End(r); got != (Findings{Suspect: suspect, Lossy: true}) {
			t.Errorf("for a signal at %d, it found %+v", sent, got)
		}
	}
}

func TestARingThatFillsWhileItIsReadHasLostEvents(t *testing.T) {
	const sampleBytes = 64
	for meanwhile, want := range map[uint64]bool{sampleBytes: false, ringBytes - sampleBytes: true} {
		ring := make([]byte, os.Getpagesize()+ringBytes)
		page, first := (*unix.PerfEventMmapPage)(unsafe.Pointer(&ring[0])), ring[os.Getpagesize():]
		binary.NativeEndian.PutUint32(first, unix.PERF_RECORD_SAMPLE)
		binary.NativeEndian.PutUint16(first[6:], sampleBytes)
		page.Data_head = sampleBytes
		filled := new(tracepoints).consume(ring, func([]byte) bool {
			page.Data_head += meanwhile
			return true
		})
		if filled != want || page.Data_tail != sampleBytes {
			t.Errorf("with %d more bytes, filled is %v and the tail is at %d", meanwhile, filled, page.Data_tail)
		}
	}
}
