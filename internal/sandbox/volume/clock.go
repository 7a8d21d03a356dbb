package volume

import (
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

var clock = sync.OnceValue(func() int {
	var pipe [2]int
	endOn(os.NewSyscallError("pipe", unix.Pipe2(pipe[:], unix.O_CLOEXEC)))
	return pipe[0]
})

// now returns the time that the kernel would give to a write, by touching a pipe. Each clock that a program can read is
// a little ahead of that or behind it, so a later file could seem older.
func now() *time.Time {
	var stat unix.Stat_t
	endOn(os.NewSyscallError("touch a pipe", unix.UtimesNanoAt(clock(), "", nil, unix.AT_EMPTY_PATH)))
	endOn(os.NewSyscallError("examine a pipe", unix.Fstat(clock(), &stat)))
	return new(time.Unix(stat.Mtim.Unix()))
}
