package offline

import (
	"fmt"
	"os/exec"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox"
)

// lowLimit is the kernel's default hard limit on open files, and below its default for processes.
const lowLimit = 4096

// GeneratorsLimits returns the commands by which the shell of an edge gets the limits that this step has set.
// Those on open files and processes begin as the builder's, which must not reach the recipe. So they count only if no builder is likely to have them.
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
	if files.Cur < lowLimit || files.Cur+1 < files.Max { // a step starts with a soft limit that Go has raised
		commands = append(commands, fmt.Sprintf("ulimit %s-n %d", softFlag(files), files.Cur))
	}
	if processes.Cur < lowLimit {
		commands = append(commands, fmt.Sprintf("ulimit %s-u %d 2>/dev/null || ulimit %[1]s-p %d", softFlag(processes), processes.Cur)) // bash's flag, or dash's
	}
	return commands, nil
}

func softFlag(limit unix.Rlimit) string {
	if limit.Cur < limit.Max {
		return "-S "
	}
	return ""
}
