package gocacheprog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"io"

	"golang.org/x/sys/unix"
)

// describeProcess returns arguments with a zero between each two.
func describeProcess(pid int) (arguments []byte, parent int, _ error) {
	process, err := unix.SysctlKinfoProc("kern.proc.pid", pid)
	if err != nil {
		return nil, 0, err
	}
	// This has their number, the program's path, zeros, the arguments, and then the environment.
	raw, err := unix.SysctlRaw("kern.procargs2", pid)
	if err != nil || len(raw) < 4 {
		return nil, 0, cmp.Or(err, io.ErrUnexpectedEOF)
	}
	_, rest, _ := bytes.Cut(raw[4:], []byte{0})
	words := bytes.Split(bytes.TrimLeft(rest, "\x00"), []byte{0})
	words = words[:min(len(words), int(binary.NativeEndian.Uint32(raw)))]
	return bytes.Join(words, []byte{0}), int(process.Eproc.Ppid), nil
}
