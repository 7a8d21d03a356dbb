package gocacheprog

import "golang.org/x/sys/unix"

// describeProcess returns arguments with a zero between each two. The environment follows them.
func describeProcess(pid int) (arguments []byte, parent int, _ error) {
	process, err := unix.SysctlKinfoProc("kern.proc.pid", pid)
	if err != nil {
		return nil, 0, err
	}
	arguments, err = unix.SysctlRaw("kern.procargs2", pid)
	return arguments, int(process.Eproc.Ppid), err
}
