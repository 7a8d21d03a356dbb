package sandbox

import (
	"strings"

	"golang.org/x/sys/unix"
)

// commonCode is where roots keep the shell, the loader and the C library.
var commonCode = []string{
	"bin/sh", "lib64/ld-linux-x86-64.so.2", "lib/ld-musl-x86_64.so.1",
	"lib/x86_64-linux-gnu/libc.so.6", "lib64/libc.so.6",
}

// preload has the kernel fetch the whole of a served root's commonCode. Otherwise a process asks the builder for each
// part of it as it first gets there, so that even one which only sleeps and exits can be held up.
// A failure costs only those waits.
func preload(root string) {
	const mostBytes = 4 << 20
	if !strings.HasPrefix(root, servedDir) {
		return
	}
	top, err := unix.Open(root, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return
	}
	defer closeDescriptors(top)
	for _, path := range commonCode {
		fd, err := unix.Openat2(top, path, &unix.OpenHow{Flags: unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT})
		if err != nil {
			continue
		}
		for offset := int64(0); offset < mostBytes; offset += readWindow {
			_ = unix.Fadvise(fd, offset, readWindow, unix.FADV_WILLNEED)
		}
		closeDescriptors(fd)
	}
}
