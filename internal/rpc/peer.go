//go:build linux && !portable

package rpc

import (
	"context"
	"net"

	"golang.org/x/sys/unix"
)

// Acknowledged returns how many bytes the caller's machine has acknowledged on its connection, and
// whether it holds all that it has room for. Its kernel does that even if the process does not run.
func Acknowledged(ctx context.Context) (bytes uint64, full bool) {
	inspectCaller(ctx, func(info *unix.TCPInfo) {
		bytes, full = info.Bytes_acked, info.Snd_wnd < info.Snd_mss && info.Unacked == 0
	})
	return bytes, full
}

// IsResending reports whether the kernel has waited in vain for the caller's machine to acknowledge the oldest packet on its way.
func IsResending(ctx context.Context) (resending bool) {
	inspectCaller(ctx, func(info *unix.TCPInfo) { resending = info.Retransmits > 0 })
	return resending
}

// IsClosed reports whether the caller's connection has ended, and not only its call.
func IsClosed(ctx context.Context) bool {
	closed := true
	inspectCaller(ctx, func(info *unix.TCPInfo) { closed = info.State != unix.BPF_TCP_ESTABLISHED })
	return closed
}

func inspectCaller(ctx context.Context, read func(*unix.TCPInfo)) {
	if tcp, ok := visitorOf(ctx).socket.(*net.TCPConn); ok {
		(&socket{conn: tcp}).inspect(func(_ *socket, info *unix.TCPInfo) { read(info) })
	}
}
