package blackbox

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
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
	case "panic of the store":
		go func() { _ = new(pebble.DB).Close() }()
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
		"SIGKILL": "[]", "SIGQUIT": "[]", "SIGSEGV": "[]", "orderly end": "[]", "panic of the store": "[]",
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

// The end of the watch stands for a kill, and files for the kernel.
func TestADeathWithinTheMemoryLimitCountsOnlyIfTheKernelKilledForWhatTheProcessHeld(t *testing.T) {
	const held, little, plenty = 2 * leastGrowth, "1000", "1000000000000"
	for name, c := range map[string]struct {
		files map[string]string
		short bool
	}{
		"a full machine": {map[string]string{"proc/meminfo": "MemTotal: 9 kB\nMemAvailable:   " + little + " kB\n"}, true},
		"a full cgroup above its own": {map[string]string{
			"proc/1/cgroup": "0::/a/b\n", "sys/fs/cgroup/a/b/memory.max": "max\n",
			"sys/fs/cgroup/a/memory.max": plenty, "sys/fs/cgroup/a/memory.stat": "anon " + plenty + "\n",
		}, true},
		"a small cgroup of the first version": {map[string]string{"proc/1/cgroup": "4:memory:/a\n0::/\n", "sys/fs/cgroup/memory/a/memory.limit_in_bytes": little}, true},
		"a cgroup that is full of cached files": {map[string]string{
			"proc/1/cgroup": "0::/\n", "sys/fs/cgroup/memory.max": plenty, "sys/fs/cgroup/memory.stat": "anon " + little + "\nfile " + plenty + "\n",
		}, false},
	} {
		for _, kills := range []int{3, 4} {
			dir, root := t.TempDir(), t.TempDir()
			show := func(path, text string) {
				path = filepath.Join(root, path)
				if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(text), 0o600)); err != nil {
					t.Fatal(err)
				}
			}
			show("proc/vmstat", "pgfault 7\noom_kill 3\n")
			for path, text := range c.files {
				show(path, text)
			}
			if err := os.Symlink("1", filepath.Join(root, "proc/self")); err != nil {
				t.Fatal(err)
			}
			debug.FreeOSMemory()
			b := open(dir, 1<<40, kernel(root))
			memory := make([]byte, held)
			for b.Note(7); len(b.read(workFile)) < 16 || c.short && b.read(workFile)[0] == 0; b.Note(7) {
				time.Sleep(lookInterval)
			}
			b.stop()
			runtime.KeepAlive(memory)
			show("proc/vmstat", fmt.Sprintf("pgfault 8\noom_kill %d\n", kills))
			next := open(dir, 1<<40, kernel(root))
			if next.Close(); (len(next.Deaths()) > 0) != (c.short && kills > 3) {
				t.Errorf("%s, after %d kills by the kernel: recorded %v", name, kills-3, next.Deaths())
			}
		}
	}
}

func TestAProcessThatHasHardlyGrownIsNotBlamedForAFullMachine(t *testing.T) {
	root := t.TempDir()
	if err := errors.Join(os.Mkdir(filepath.Join(root, "proc"), 0o700), os.WriteFile(filepath.Join(root, "proc/meminfo"), []byte("MemAvailable: 1 kB\n"), 0o600)); err != nil {
		t.Fatal(err)
	}
	for grown, want := range map[int]plight{16 << 20: ample, 128 << 20: short} {
		debug.FreeOSMemory()
		g := newGauge(kernel(root), 1<<40)
		memory := make([]byte, grown)
		if got := g.read(); got != want {
			t.Errorf("after it grew by %d MiB, its plight is %d, want %d", grown>>20, got, want)
		}
		runtime.KeepAlive(memory)
	}
}
