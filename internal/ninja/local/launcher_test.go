package local

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestMain(m *testing.M) {
	Main()
	m.Run()
}

// With one processor for Go, nothing else in the launcher runs while the shell's first call waits for the client.
func TestALauncherEndsIfItsClientDiesBeforeTheShellHasStarted(t *testing.T) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	theirs := os.NewFile(uintptr(pair[1]), "launcher")
	launcher := exec.CommandContext(ctx, "/proc/self/exe")
	launcher.Args, launcher.Env = []string{launcherName, Shell, "-c", ":"}, []string{"GOMAXPROCS=1"}
	launcher.ExtraFiles, launcher.SysProcAttr = []*os.File{theirs}, &syscall.SysProcAttr{Setpgid: true}
	launcher.Cancel = func() error { return unix.Kill(-launcher.Process.Pid, unix.SIGKILL) }
	if err := errors.Join(launcher.Start(), theirs.Close()); err != nil {
		t.Fatal(err)
	}
	_, listener, err := Receive(pair[0])
	if listener >= 0 {
		for err = unix.EINTR; errors.Is(err, unix.EINTR); {
			_, err = unix.Poll([]unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}, -1)
		}
		err = errors.Join(err, unix.Close(listener))
	}
	if err = errors.Join(err, unix.Close(pair[0])); err != nil {
		t.Error(err)
	}
	if _ = launcher.Wait(); ctx.Err() != nil { // it is killed either way
		t.Fatal("the launcher has not ended")
	}
}
