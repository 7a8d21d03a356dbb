package sandbox

import (
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
	"github.com/quarrylabs/quarry/internal/sandbox/waits"
)

func TestATracedStepThatAsksForNothingIsNotHeldUp(t *testing.T) {
	f := start(t, Config{})
	spec := f.shell(awaitNews + "true")
	spec.Observe, spec.Hindered = new(tracer.Report), true
	delay := f.delayOf(spec, func(string) {
		// A call right beside the gap might have been made in it.
		time.Sleep(waits.Limit)
		_ = f.supervisor.Signal(unix.SIGSTOP)
		time.Sleep(2 * waits.Limit)
		_ = f.supervisor.Signal(unix.SIGCONT)
		time.Sleep(waits.Limit)
		signalAll(descendants(f.supervisor.Pid, "perl"), unix.SIGURG)
	})
	if delay >= waits.Limit {
		t.Errorf("it only slept, and counts as held up for %v", delay)
	}
}

func TestAPipeThatSmallTransfersHaveFilledCountsAsFull(t *testing.T) {
	text, err := os.Open("open_waits_test.go")
	if err != nil {
		t.Fatal(err)
	}
	defer text.Close()
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	defer writer.Close()
	held := 0
	for {
		n, _ := unix.Splice(int(text.Fd()), new(int64), int(writer.Fd()), nil, 1, unix.SPLICE_F_NONBLOCK)
		if n <= 0 {
			break
		}
		held++
	}
	if b := (backlog{pipe: reader}); !b.isFull() {
		t.Errorf("a pipe that takes no more after %d bytes does not count as full", held)
	}
}
