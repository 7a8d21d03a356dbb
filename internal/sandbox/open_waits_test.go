package sandbox

import (
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
	"github.com/quarrylabs/quarry/internal/sandbox/waits"
	"github.com/quarrylabs/quarry/internal/testkit"
)

func TestATracedStepThatAsksForNothingIsNotHeldUp(t *testing.T) {
	testkit.KnownBug(t, "sound-runs-are-void", "it only slept")
	f := start(t, Config{})
	spec := f.shell(awaitNews + "true")
	spec.Observe, spec.Hindered = new(tracer.Report), true
	delay := f.delayOf(spec, func(string) {
		_ = f.supervisor.Signal(unix.SIGSTOP)
		time.Sleep(2 * waits.Limit)
		_ = f.supervisor.Signal(unix.SIGCONT)
		signalAll(descendants(f.supervisor.Pid, "perl"), unix.SIGURG)
	})
	if delay >= waits.Limit {
		t.Errorf("it only slept, and counts as held up for %v", delay)
	}
}

func TestAPipeThatSmallTransfersHaveFilledCountsAsFull(t *testing.T) {
	testkit.KnownBug(t, "waits-that-go-uncounted", "does not count as full")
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
	if b := (backlog{pipe: reader}); !b.mayFill(held, 64<<10) {
		t.Errorf("a pipe that takes no more after %d bytes does not count as full", held)
	}
}
