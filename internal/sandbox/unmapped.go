package sandbox

// A memfd file and a System V segment take memory even while no process maps them, and then no process's status shows it.

import (
	"os"
	"runtime"
	"strconv"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// memfdBytes returns what the memfd files take that some processes hold open. Each is a directory in /proc.
func memfdBytes(processes []string) (bytes int64) {
	counted := map[uint64]bool{}
	for _, process := range processes {
		descriptors, _ := os.ReadDir(process + "/fd")
		for _, fd := range descriptors {
			var file unix.Stat_t
			link := process + "/fd/" + fd.Name()
			target, _ := os.Readlink(link)
			if strings.HasPrefix(target, "/memfd:") && unix.Stat(link, &file) == nil && !counted[file.Ino] {
				bytes, counted[file.Ino] = bytes+file.Blocks*512, true
			}
		}
	}
	return bytes
}

// segmentBytes returns what the segments in a process's IPC namespace take. The kernel tells that only to a member.
func segmentBytes(pid int) int64 {
	theirs, err := unix.Open("/proc/"+strconv.Itoa(pid)+"/ns/ipc", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0
	}
	defer closeDescriptors(theirs)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	ours, err := unix.Open("/proc/thread-self/ns/ipc", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0
	}
	defer closeDescriptors(ours)
	if unix.Setns(theirs, unix.CLONE_NEWIPC) != nil {
		return 0
	}
	// A thread that stayed would keep the segments alive, but show them to nobody: each init takes a new namespace.
	defer func() { _ = unix.Setns(ours, unix.CLONE_NEWIPC) }()
	const shmInfo = 14
	var info struct{ _, _, resident, swapped, _, _ int64 } // a struct shm_info, in pages
	_, _, _ = unix.Syscall(unix.SYS_SHMCTL, 0, shmInfo, uintptr(unsafe.Pointer(&info)))
	return (info.resident + info.swapped) * int64(os.Getpagesize())
}
