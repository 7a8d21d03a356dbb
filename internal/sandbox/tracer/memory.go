package tracer

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// tellMemory answers a held sysinfo as a machine would that has only the step's memory. If it cannot, the call goes on.
// The step must be unable to give the call up meanwhile, as under SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV.
func (t *trace) tellMemory() {
	info := new(unix.Sysinfo_t)
	if unix.Sysinfo(info) != nil {
		return
	}
	most := uint64(t.step.MemoryBytes) / uint64(info.Unit)
	info.Totalram, info.Freeram = min(info.Totalram, most), min(info.Freeram, most)
	info.Sharedram, info.Bufferram, info.Totalswap, info.Freeswap = 0, 0, 0, 0
	const size = unsafe.Sizeof(*info)
	local := []unix.Iovec{{Base: (*byte)(unsafe.Pointer(info)), Len: uint64(size)}}
	remote := []unix.RemoteIovec{{Base: uintptr(t.argument(1)), Len: int(size)}}
	n, err := unix.ProcessVMWritev(int(t.now.thread), local, remote, 0)
	t.answered = err == nil && n == int(size)
}
