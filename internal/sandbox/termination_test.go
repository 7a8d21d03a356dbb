package sandbox

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
)

func TestAStepThatIsAskedToEndBeforeItsStartGetsItsSignalLater(t *testing.T) {
	builder, socket, err := newChannel()
	if err != nil {
		t.Fatal(err)
	}
	defer release(builder)
	supervisor, err := openChannel(socket)
	if err != nil {
		t.Fatal(err)
	}
	defer release(supervisor)
	ending := termination{builder: supervisor, root: t.TempDir()}
	if err := os.Mkdir(ending.root+"/proc", 0o755); err != nil {
		t.Fatal(err)
	}
	builder.hangUp()
	ending.heed()

	step := exec.CommandContext(t.Context(), "sleep", "600")
	if err := step.Start(); err != nil {
		t.Fatal(err)
	} else if err := os.Symlink(fmt.Sprint("/proc/", step.Process.Pid), ending.root+"/proc/2"); err != nil {
		t.Fatal(err)
	}
	ending.heed()
	_ = step.Process.Kill() // which does not replace the signal that it is dying of
	_ = step.Wait()
	if signal := step.ProcessState.Sys().(syscall.WaitStatus).Signal(); signal != syscall.SIGTERM {
		t.Errorf("it was ended by %v", signal)
	}
}

// The supervisor has the mounts that each init begins with.
func TestAJailThatIsNotYetFurnishedListsNoProcess(t *testing.T) {
	box := start(t, Config{})
	init := fmt.Sprint("/proc/", box.supervisor.Pid, "/")
	if _, err := os.ReadDir(jailOf(init) + "/proc"); err != nil {
		t.Fatal(err)
	}
	space, err := box.NewSpace(false) // so that there is another jail's init to list
	if err != nil {
		t.Fatal(err)
	}
	defer space.Release()
	if len(processesIn(init+"root")) == 0 {
		t.Fatal("the supervisor sees no process")
	}
	if pids := processesIn(jailOf(init)); len(pids) > 0 {
		t.Errorf("it would signal, lower and judge the processes %v", pids)
	}
}
