package sandbox

import (
	"os"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/intruders"
	"github.com/quarrylabs/quarry/internal/sandbox/waits"
)

// A step such as "timeout 0.5 cat input || fallback" sleeps for half a second, however long its builder is paused.
func TestAWaitThatAStepCutShortStillVoidsItsRun(t *testing.T) {
	const ms = time.Millisecond
	pause := []waits.Span{{From: 10 * time.Second, To: 16 * time.Second}}
	for name, c := range map[string]struct {
		seen runWaits
		gaps []waits.Span
	}{
		"seen":              {runWaits{Servers: pause}, nil},
		"exposed":           {runWaits{Exposed: pause}, pause},
		"a late server":     {runWaits{Silences: pause}, nil},
		"a builder's pause": {runWaits{}, pause},
	} {
		for _, slept := range []time.Duration{0, 1 * ms, 50 * ms, 250 * ms, 990 * ms} {
			during := pause[0].From + slept
			for cut, wantVoid := range map[waits.Instant]bool{
				0: false, 5 * time.Second: false, pause[0].From - 90*ms: true, during: true, 17 * time.Second: false,
			} {
				found := intruders.Findings{Blocked: slept, Cuts: waits.Span{From: cut, To: cut}}
				var all waits.Tally
				forFiles, forBuilder := waitsForFiles(c.seen, c.gaps, found, true)
				all.Add(slices.Concat(forFiles, forBuilder)...)
				if void := all.Delay() >= waits.Limit; void != wantVoid {
					t.Errorf("%s: after sleeps of %v and a cut at %v, void is %t", name, slept, cut, void)
				}
			}
		}
	}
}

// The step ends before the supervisor can have looked twice.
func TestABriefWaitForAVolumeIsToldOfIfAKillEndsIt(t *testing.T) {
	f := start(t, Config{}).disk()
	if !guarded && f.exits == nil {
		t.Skip("an unguarded builder can miss a kill here")
	}
	var servers []int
	defer func() { signalAll(servers, unix.SIGCONT) }()
	spec := f.shell(`cd /; perl -e '$SIG{URG} = sub { $go = 1 }; warn "ready\n"; sleep 1 until $go;
		$child = fork or exit !mkdir "/build/new"; select undef, undef, undef, 0.01 until do {
			open $status, "/proc/$child/stat"; <$status> =~ /\) D/ }; kill KILL, $child; wait; sleep 0'`)
	delay := f.delayOf(spec, func(string) {
		servers = descendants(os.Getpid(), "quarry-volume")
		signalAll(servers, unix.SIGSTOP)
		time.Sleep(leastGap) // until it has stopped
		signalAll(descendants(f.supervisor.Pid, "perl"), unix.SIGURG)
		stopped := servers
		time.AfterFunc(3*waits.Limit, func() { signalAll(stopped, unix.SIGCONT) })
	})
	if delay < waits.Limit {
		t.Errorf("it was held up for %v", delay)
	}
}
