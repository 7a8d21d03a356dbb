package sandbox

// A memfd file and a System V segment take memory even while no process maps them, and then no process's status shows it.

import (
	"fmt"
	"os"
	"runtime"
	"strconv"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// memfdBytes returns what the memfd files take that some processes hold. Each is a directory in /proc.
func memfdBytes(processes []string) (bytes int64) {
	counted := map[uint64]bool{}
	for _, process := range processes {
		for _, link := range memfdLinks(process) {
			var file unix.Stat_t
			if unix.Stat(link, &file) == nil && !counted[file.Ino] {
				bytes, counted[file.Ino] = bytes+file.Blocks*512, true
			}
		}
	}
	return bytes
}

// memfdLinks lists a process's links to such files, and to the like that lies behind an anonymous shared mapping.
// Only root can follow those of mappings.
func memfdLinks(process string) (links []string) {
	descriptors, _ := os.ReadDir(process + "/fd")
	for _, fd := range descriptors {
		link := process + "/fd/" + fd.Name()
		if target, _ := os.Readlink(link); strings.HasPrefix(target, "/memfd:") {
			links = append(links, link)
		}
	}
	mappings, _ := os.ReadFile(process + "/maps")
	for line := range strings.Lines(string(mappings)) {
		if strings.Contains(line, " /memfd:") || strings.HasSuffix(line, " /dev/zero (deleted)\n") {
			var from, to uint64
			_, _ = fmt.Sscanf(line, "%x-%x", &from, &to) // each line starts so
			links = append(links, fmt.Sprintf("%s/map_files/%x-%x", process, from, to))
		}
	}
	return links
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
