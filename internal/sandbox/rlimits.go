package sandbox

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// fixedLimits are the same for every step. One that only refuses a call would let a step go on, and leave a short result.
var fixedLimits = []struct {
	resource int
	flag     byte   // of ulimit
	unit     uint64 // of that flag, in POSIX's shell
	soft     uint64
}{
	{unix.RLIMIT_AS, 'v', 1024, unix.RLIM_INFINITY},
	{unix.RLIMIT_DATA, 'd', 1024, unix.RLIM_INFINITY},
	{unix.RLIMIT_FSIZE, 'f', 512, unix.RLIM_INFINITY},
	{unix.RLIMIT_CPU, 't', 1, unix.RLIM_INFINITY},
	{unix.RLIMIT_STACK, 's', 1024, 8 << 20},
}

// MostFiles is the highest limit on open files that a step gets: systemd's default.
const MostFiles = 512 << 10

// UsualFiles returns the soft limit on open files with which each step starts.
func (s *Sandbox) UsualFiles() uint64 { return min(MostFiles, s.files.Max) - 1 }

func fixLimits(guarded bool) error {
	if guarded { // all steps share one user, and nothing counts the forks that this limit refuses it
		var limit unix.Rlimit
		_ = unix.Getrlimit(unix.RLIMIT_NPROC, &limit)
		if unix.Setrlimit(unix.RLIMIT_NPROC, &unix.Rlimit{Cur: unix.RLIM_INFINITY, Max: unix.RLIM_INFINITY}) != nil {
			_ = unix.Setrlimit(unix.RLIMIT_NPROC, &unix.Rlimit{Cur: limit.Max, Max: limit.Max}) // without CAP_SYS_RESOURCE
		}
	}
	// With a soft limit just below the hard one, a translation can tell the builder's limits from its generator's.
	for resource, most := range map[int]uint64{unix.RLIMIT_NOFILE: MostFiles, unix.RLIMIT_NPROC: unix.RLIM_INFINITY} {
		var limit unix.Rlimit
		err := unix.Getrlimit(resource, &limit)
		if most = min(most, limit.Max); err == nil && most != unix.RLIM_INFINITY {
			err = unix.Setrlimit(resource, &unix.Rlimit{Cur: most - 1, Max: most})
		}
		if err != nil {
			return os.NewSyscallError("setrlimit", err)
		}
	}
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

// ChangedLimits returns the commands by which a shell in another step gets the fixed limits as this process has them.
func ChangedLimits() (commands []string) {
	for _, fixed := range fixedLimits {
		var limit unix.Rlimit
		if unix.Getrlimit(fixed.resource, &limit) != nil || limit.Cur == fixed.soft {
			continue
		}
		which, value := "-S ", "unlimited"
		if limit.Cur == limit.Max {
			which = ""
		}
		if limit.Cur != unix.RLIM_INFINITY {
			value = fmt.Sprint(limit.Cur / fixed.unit)
		}
		commands = append(commands, fmt.Sprintf("ulimit %s-%c %s", which, fixed.flag, value))
	}
	return commands
}
