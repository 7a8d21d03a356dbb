package sandbox

import (
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// copyProgram returns a sealed copy of this program, in memory, for one supervisor to run from. Up to its exec a
// step's /proc/self/exe is the supervisor's. The program's own file would be a way out, on a writable mount of the machine.
func copyProgram() (*os.File, error) {
	original, err := os.Open("/proc/self/exe")
	if err != nil {
		return nil, err
	}
	defer release(original)
	flags := unix.MFD_CLOEXEC | unix.MFD_ALLOW_SEALING
	if kernelIsAtLeast(6, 3) {
		flags |= unix.MFD_EXEC
	}
	fd, err := unix.MemfdCreate(supervisorName, flags)
	if err != nil {
		return nil, fmt.Errorf("make a program in memory, which vm.memfd_noexec=2 forbids: %w", err)
	}
	program := os.NewFile(uintptr(fd), supervisorName)
	if _, err = io.Copy(program, original); err == nil {
		_, err = unix.FcntlInt(uintptr(fd), unix.F_ADD_SEALS, unix.F_SEAL_WRITE|unix.F_SEAL_GROW|unix.F_SEAL_SHRINK|unix.F_SEAL_SEAL)
	}
	if err != nil {
		release(program)
		return nil, fmt.Errorf("copy the program into memory: %w", err)
	}
	return program, nil
}
