package sandbox

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// fixedLimits are the same for every step. One that only refuses a call would let a step go on, and leave a short result.
var fixedLimits = []struct {
	resource int
	flag     byte // of ulimit
	soft     uint64
}{
	{unix.RLIMIT_AS, 'v', unix.RLIM_INFINITY},
	{unix.RLIMIT_DATA, 'd', unix.RLIM_INFINITY},
	{unix.RLIMIT_FSIZE, 'f', unix.RLIM_INFINITY},
	{unix.RLIMIT_CPU, 't', unix.RLIM_INFINITY},
	{unix.RLIMIT_STACK, 's', 8 << 20},
}

func fixLimits() error {
	for _, fixed := range fixedLimits {
		var limit unix.Rlimit
		if err := unix.Getrlimit(fixed.resource, &limit); err != nil {
			return os.NewSyscallError("getrlimit", err)
		}
		if limit.Cur = fixed.soft; limit.Max < limit.Cur {
			return fmt.Errorf("the hard limit of ulimit -%c would change what steps do: lift it, and bound the builder by a cgroup", fixed.flag)
		}
		if err := unix.Setrlimit(fixed.resource, &limit); err != nil {
			return os.NewSyscallError("setrlimit", err)
		}
	}
	return os.NewSyscallError("setrlimit", unix.Setrlimit(unix.RLIMIT_CORE, &unix.Rlimit{}))
}
