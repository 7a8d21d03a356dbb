package sandbox

import (
	"fmt"
	"os"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"
)

func policiesOf(t *testing.T, pid int) (realTimeThreads, others int) {
	threads, err := os.ReadDir(fmt.Sprint("/proc/", pid, "/task"))
	if err != nil {
		t.Error(err)
	}
	for _, entry := range threads {
		if thread, _ := strconv.Atoi(entry.Name()); realTime.isOf(thread) {
			realTimeThreads++
		} else if ordinary.isOf(thread) {
			others++
		}
	}
	return realTimeThreads, others
}

func TestOnlyTheServersOfARunHaveRealTimePriorityAndOnlyMeanwhile(t *testing.T) {
	if !CanServeInRealTime() {
		t.Skip("this machine refuses that")
	}
	f := start(t, Config{})
	tellPolicy := fmt.Sprintf("print syscall %d, 0", unix.SYS_SCHED_GETSCHEDULER)
	spec := f.disk().spec("perl", "-e", `$SIG{URG} = sub { exit }; warn "ready\n"; sleep 1 while 1`)
	servers := []int{os.Getpid(), f.supervisor.Pid, spec.Space.volume.Server}
	spec.ServedInRealTime = true
	spec.Output = cue(func(string) {
		defer signalAll(descendants(f.supervisor.Pid, "perl"), unix.SIGURG)
		for _, pid := range servers {
			if raised, others := policiesOf(t, pid); raised == 0 || others > 0 {
				t.Errorf("%d threads of a server were raised, and %d were not", raised, others)
			}
		}
		inNewJail := f.disk().spec("perl", "-e", tellPolicy)
		inNewJail.ServedInRealTime = true
		f.expect(inNewJail, fmt.Sprint(ordinary.kind))
		if _, others := policiesOf(t, f.supervisor.Pid); others > 0 {
			t.Error("the end of another run lowered the supervisor")
		}
	})
	_, err := f.Run(t.Context(), spec)
	must(t, err)
	for _, pid := range servers {
		if raised, _ := policiesOf(t, pid); raised > 0 {
			t.Errorf("%d threads of a server stay raised", raised)
		}
	}
}
