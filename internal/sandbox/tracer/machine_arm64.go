package tracer

import "golang.org/x/sys/unix"

const nativeArchitecture, narrowArchitecture = unix.AUDIT_ARCH_AARCH64, 0

var (
	oldCalls    map[int]call
	narrowCalls map[uint32]uint32
)

// restartHeldCall can do nothing here: the kernel has decided before a tracer hears of the signal.
func restartHeldCall(int) {}
