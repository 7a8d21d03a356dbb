package e2e_test

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

// stalledPipe makes a named pipe that is full, and returns its only reader.
func stalledPipe(t *testing.T, path string) *os.File {
	t.Helper()
	if err := syscall.Mkfifo(path, 0o600); err != nil {
		t.Fatal(err)
	}
	fd, err := syscall.Open(path, syscall.O_RDWR|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	for err == nil {
		_, err = syscall.Write(fd, make([]byte, os.Getpagesize()))
	}
	reader := os.NewFile(uintptr(fd), path)
	t.Cleanup(func() { _ = reader.Close() })
	return reader
}

func TestNoReaderOfAJobsLogDefeatsCancelOnExit(t *testing.T) {
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGHUP, syscall.SIGPIPE} {
		t.Run(signal.String(), func(t *testing.T) {
			w, gate := onShared(t), harness.NewGate(t)
			file := w.WriteRecipe("build.json", suite(steps{"bad": testStep("exit 3"), "slow": testStep(gate.Command())}))
			reader := stalledPipe(t, w.Path("log"))
			build := w.StartProgram([]string{"QUARRY_CONFIG=" + w.Config, "XDG_CACHE_HOME=" + t.TempDir()}, "sh", "-c",
				`exec env --default-signal=HUP "$@" >log 2>&1`, "sh", harness.Program(t),
				"build", file, "--json", "--keep-going", "--cancel-on-exit", "--events", "events")
			gate.AwaitArrival()
			harness.Await(t, "the failure", func() bool { return strings.Contains(w.Read("events"), `"how":"failed"`) })
			if signal == syscall.SIGPIPE {
				_ = reader.Close()
			} else {
				build.Signal(signal)
			}
			harness.Await(t, "the command's end", build.Exited)
			build.Wait().Expect(t, 130)
			gate.AwaitEmpty()
		})
	}
}
