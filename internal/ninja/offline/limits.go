package offline

import (
	"fmt"
	"os/exec"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox"
)

const (
	// lowLimit is below the kernel's default limit on processes.
	lowLimit = 4096
	// manyFiles is the least hard limit on open files that is no part of a system image.
	manyFiles = 512 << 10
)

// GeneratorsLimits returns the commands by which the shell of an edge gets the limits that this step has set.
// Those on open files and processes begin as the builder's, which must not reach the recipe. So they count only
// if no builder is likely to have them, or if every builder with this system image has.
func GeneratorsLimits() ([]string, error) {
	commands := sandbox.ChangedLimits()
	var files, processes unix.Rlimit
	text, err := exec.Command("/bin/sh", "-c", "ulimit -Sn; ulimit -Hn").Output() // Go raises its own, and gives a child the one that it found
	if err == nil {
		_, err = fmt.Sscan(string(text), &files.Cur, &files.Max)
	}
	if err == nil {
		err = unix.Getrlimit(unix.RLIMIT_NPROC, &processes)
	}
	if err != nil {
		return nil, fmt.Errorf("read the generator's limits: %w", err)
	}
	if files.Max < manyFiles {
		commands = append(commands, fmt.Sprintf(`[ "$(ulimit -H -n)" -le %d ] || ulimit -n %[1]d`, files.Max))
	}
	if files.Cur+1 < files.Max { // a step starts with a soft limit that Go has raised
		commands = append(commands, fmt.Sprintf("ulimit -S -n %d", files.Cur))
	}
	if processes.Cur < lowLimit {
		// One flag is bash's, and the other dash's.
		commands = append(commands,
			fmt.Sprintf("ulimit %s-u %d 2>/dev/null || ulimit %[1]s-p %d", softFlag(processes), processes.Cur))
	}
	return commands, nil
}

func softFlag(limit unix.Rlimit) string {
	if limit.Cur < limit.Max {
		return "-S "
	}
	return ""
}
