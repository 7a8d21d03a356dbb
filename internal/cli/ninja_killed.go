//go:build linux && !portable

package cli

import (
	"cmp"
	"os"
	"os/exec"
	"syscall"
)

const killedFlag = "end-killed"

// watchForKill starts a shell that waits until it is dismissed. If this process dies first, the shell ends its build on
// the cluster, which cannot tell a killed command from one in a long script.
func (n *ninjaCommand) watchForKill(id string) (dismiss func()) {
	program, unknown := os.Executable()
	watcher := exec.Command("/bin/sh", "-c", `read -r _ || exec "$@"`, "sh",
		program, "ninja", "--"+killedFlag+"="+id, "--user="+n.options.Submit.User)
	watcher.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // a kill of our group spares it
	input, err := watcher.StdinPipe()
	if err = cmp.Or(unknown, err); err == nil {
		err = watcher.Start()
	}
	if err != nil { // the build does not need it
		return func() {}
	}
	return func() {
		_, _ = input.Write([]byte("\n")) // it may have been killed itself
		_ = watcher.Wait()
	}
}
