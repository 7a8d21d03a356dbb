package waits

import (
	"encoding/binary"
	"os"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// Expose has each thread that waits for a FUSE connection from now on show the state D in /proc, where it would seem
// merely asleep. It tells the kernel that the server heeds no interrupt, for which it needs an unanswered request.
func Expose(connection int, unanswered *fuse.InHeader) error {
	const ofItsInterrupt = 1 // FUSE_INT_REQ_BIT
	answer := fuse.OutHeader{Status: -int32(unix.ENOSYS), Unique: unanswered.Unique | ofItsInterrupt}
	answer.Length = uint32(binary.Size(answer))
	message, _ := binary.Append(nil, binary.NativeEndian, answer) // its size is fixed
	_, err := unix.Write(connection, message)
	return os.NewSyscallError("decline FUSE's interrupts", err)
}
