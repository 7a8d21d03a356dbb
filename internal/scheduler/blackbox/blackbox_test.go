package blackbox

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"syscall"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/testkit"
)

func descend(depth int) int {
	if depth == 0 {
		return 0
	}
	return descend(depth-1) + 1
}

// die ends a scheduler's process in that way, while it works on one build.
func die(way, dir string) {
	b := Open(dir, 1<<20)
	until := func(done func() bool) {
		for b.Note(7); !done(); b.Note(7) {
			time.Sleep(time.Millisecond)
		}
	}
	until(func() bool { return len(b.read(workFile)) == 16 })
	signal := syscall.SIGKILL
	switch way {
	case "panic":
		go panic("poison")
		select {}
	case "stack overflow":
		debug.SetMaxStack(1 << 20)
		fmt.Println(descend(1 << 30))
	case "out of memory":
		defer runtime.KeepAlive(make([]byte, 2*leastExcess))
		until(func() bool { return b.read(workFile)[0] == 1 })
	case "orderly end":
		b.Close()
	case "SIGQUIT":
		signal = syscall.SIGQUIT
	case "SIGSEGV":
		signal = syscall.SIGSEGV
	}
	_ = syscall.Kill(os.Getpid(), signal)
	time.Sleep(time.Minute)
}

func TestOnlyADeathOfTheProcessesOwnIsRecorded(t *testing.T) {
	if way := os.Getenv("BLACKBOX_WAY"); way != "" {
		die(way, os.Getenv("BLACKBOX_DIR"))
	}
	for way, want := range map[string]string{
		"panic": "[[7] [7]]", "stack overflow": "[[7] [7]]", "out of memory": "[[7] [7]]",
		"SIGKILL": "[]", "SIGQUIT": "[]", "SIGSEGV": "[]", "orderly end": "[]",
	} {
		dir := t.TempDir()
		for range 2 {
			process := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
			process.Env = append(os.Environ(), "BLACKBOX_WAY="+way, "BLACKBOX_DIR="+dir)
			if process.Run() == nil {
				t.Fatalf("%s: the process lived", way)
			}
		}
		for range 2 { // a start that follows no death adds none
			b := Open(dir, 1<<40)
			if b.Close(); fmt.Sprint(b.Deaths()) != want {
				t.Errorf("%s: recorded %v, want %s", way, b.Deaths(), want)
			}
		}
	}
}

// The end of the watch stands for the kernel's kill, on a machine that has no more memory than the limit.
func TestADeathAtTheMemoryLimitIsRecorded(t *testing.T) {
	testkit.KnownBug(t, "unrecorded-deaths", "no death is recorded")
	const limit = 64 << 20
	dir := t.TempDir()
	b := Open(dir, limit)
	defer runtime.KeepAlive(make([]byte, limit))
	for b.Note(7); len(b.read(workFile)) < 16; b.Note(7) {
		time.Sleep(lookInterval)
	}
	b.stop()
	next := Open(dir, limit)
	if next.Close(); len(next.Deaths()) == 0 {
		t.Error("no death is recorded")
	}
}
