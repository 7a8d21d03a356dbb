package offline

// This file frees the ports of a run for the next. The side that closes a connection first keeps its port for a minute,
// in the state TIME_WAIT. A step has a network of its own, so all of these connections are its own.

import (
	"encoding/binary"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// freePorts ends that state as RFC 1337 describes. The other side's address asks for a new connection, is answered
// for the old one, and resets it. It reports false if both sides closed at the same moment, and so keep their ports.
func freePorts() bool {
	const timeWait = "06"
	areFree := true
	for table, family := range map[string]int{"/proc/net/tcp": unix.AF_INET, "/proc/net/tcp6": unix.AF_INET6} {
		text, _ := os.ReadFile(table) // a kernel may lack the protocol
		for line := range strings.Lines(string(text)) {
			fields := strings.Fields(line)
			if len(fields) < 4 || fields[3] != timeWait {
				continue
			}
			if socket, err := unix.Socket(family, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0); err == nil {
				if unix.Bind(socket, parseAddress(fields[2])) == nil {
					_ = unix.Connect(socket, parseAddress(fields[1])) // loopback delivers all three packets at once
				} else {
					areFree = false
				}
				_ = unix.Close(socket)
			}
		}
	}
	return areFree
}

// parseAddress reads one of the kernel's, as in 0100007F:1388.
func parseAddress(text string) unix.Sockaddr {
	host, portText, _ := strings.Cut(text, ":")
	port, _ := strconv.ParseUint(portText, 16, 16)
	var address []byte
	for digits := range slices.Chunk([]byte(host), 8) {
		word, _ := strconv.ParseUint(string(digits), 16, 32)
		address = binary.NativeEndian.AppendUint32(address, uint32(word))
	}
	if len(address) == 4 {
		return &unix.SockaddrInet4{Port: int(port), Addr: [4]byte(address)}
	}
	return &unix.SockaddrInet6{Port: int(port), Addr: [16]byte(address)}
}
