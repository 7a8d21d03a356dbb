package cluster

import (
	"errors"
	"net"
	"syscall"
	"time"
)

// Listen binds a TCP address. Like LockDir it waits a moment for a node's last process, which counts as down before it has exited.
func Listen(address string) (net.Listener, error) {
	const pause = 20 * time.Millisecond
	for waited := time.Duration(0); ; waited += pause {
		listener, err := net.Listen("tcp", address)
		if !errors.Is(err, syscall.EADDRINUSE) || waited >= lockPatience {
			return listener, err
		}
		time.Sleep(pause)
	}
}
