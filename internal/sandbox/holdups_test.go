package sandbox

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
	"github.com/quarrylabs/quarry/internal/sandbox/waits"
)

// A cue hears what a step prints.
type cue func(text string)

func (c cue) Write(text []byte) (int, error) {
	c(string(text))
	return len(text), nil
}

// delayOf runs a step, and returns for how long it was held up.
func (f fixture) delayOf(spec Spec, hear cue) time.Duration {
	f.t.Helper()
	spec.Waits, spec.Output = new(waits.Tally), hear
	_, err := f.Run(f.t.Context(), spec)
	must(f.t, err)
	return spec.Waits.Delay()
}

// descendants returns those of a process whose command lines start with a word.
func descendants(pid int, word string) (found []int) {
	lists, _ := filepath.Glob(fmt.Sprint("/proc/", pid, "/task/*/children"))
	for _, list := range lists {
		children, _ := os.ReadFile(list)
		for id := range strings.FieldsSeq(string(children)) {
			child, _ := strconv.Atoi(id)
			if line, _ := os.ReadFile("/proc/" + id + "/cmdline"); strings.HasPrefix(string(line), word) {
				found = append(found, child)
			}
			found = append(found, descendants(child, word)...)
		}
	}
	return found
}

func signalAll(pids []int, signal unix.Signal) {
	for _, pid := range pids {
		_ = unix.Kill(pid, signal)
	}
}

// stopSupervisor returns once all of its threads have stopped.
func (f fixture) stopSupervisor() {
	_ = f.supervisor.Signal(unix.SIGSTOP)
	_ = unix.Waitid(unix.P_PID, f.supervisor.Pid, nil, unix.WSTOPPED, nil)
}

const awaitNews = `perl -e '$SIG{URG} = sub { $go = 1 }; warn "ready\n"; sleep 1 until $go'; `

func TestAWaitForAVolumeIsToldOf(t *testing.T) {
	f := start(t, Config{}).disk()
	var servers []int
	defer func() { signalAll(servers, unix.SIGCONT) }()
	script := "echo >f; " + awaitNews + "dd if=f of=saved conv=fsync status=none & cd /; sleep 4; echo late; wait"
	delay := f.delayOf(f.shell(script), func(text string) {
		if text == "ready\n" {
			servers = descendants(os.Getpid(), "quarry-volume")
			signalAll(servers, unix.SIGSTOP)
			signalAll(descendants(f.supervisor.Pid, "perl"), unix.SIGURG)
		} else {
			signalAll(servers, unix.SIGCONT)
		}
	})
	if delay < waits.Limit {
		t.Errorf("it was held up for %v", delay)
	}
}

func TestAWaitForTheTracerIsToldOf(t *testing.T) {
	f := start(t, Config{})
	spec := f.shell(awaitNews + "mkdir held")
	spec.Observe, spec.Hindered = new(tracer.Report), true
	delay := f.delayOf(spec, func(string) {
		f.stopSupervisor()
		signalAll(descendants(f.supervisor.Pid, "perl"), unix.SIGURG)
		time.Sleep(2 * waits.Limit)
		_ = f.supervisor.Signal(unix.SIGCONT)
	})
	if delay < waits.Limit {
		t.Errorf("it was held up for %v", delay)
	}
}

func TestAWaitForASlowLogIsToldOf(t *testing.T) {
	f := start(t, Config{})
	stall := sync.OnceFunc(func() { time.Sleep(3 * waits.Limit) })
	if delay := f.delayOf(f.shell("head -c 1000000 /dev/zero"), func(string) { stall() }); delay < waits.Limit {
		t.Errorf("it was held up for %v", delay)
	}
}
