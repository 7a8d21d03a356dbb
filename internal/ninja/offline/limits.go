package offline

import (
	"fmt"
	"os/exec"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox"
)

// GeneratorsLimits returns the commands by which the shell of an edge gets the limits that this step has set.
// That on processes begins as the builder's, which must not reach the recipe. A step inherits a soft limit that is
// one below the hard one, so any other was set.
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
	if files.Max < sandbox.MostFiles { // it was set, or is part of the system image
		commands = append(commands,
			fmt.Sprintf(ifMoreFiles+`%d ] || { ulimit -n %[1]d; ulimit -S -n %d; }`, files.Max, files.Cur))
	}
	if files.Cur+1 != files.Max {
		commands = append(commands, fmt.Sprintf("ulimit -S -n %d", files.Cur))
	}
	if processes.Cur+1 != processes.Max && processes.Cur != unix.RLIM_INFINITY {
		// One flag is bash's, and the other dash's. An edge fails on a builder that cannot grant this.
		commands = append(commands,
			fmt.Sprintf("ulimit %s-u %d 2>/dev/null || ulimit %[1]s-p %d", softFlag(processes), processes.Cur))
	}
	return commands, nil
}

// PlainLimits returns the commands that a plain edge needs. A builder's own limit on open files is worth no shell,
// since a higher one changes nothing that a compiler or linker writes.
func PlainLimits(commands []string) []string {
	if len(commands) == 1 && strings.HasPrefix(commands[0], ifMoreFiles) {
		return nil
	}
	return commands
}

const ifMoreFiles = `[ "$(ulimit -H -n)" -le `

func softFlag(limit unix.Rlimit) string {
	if limit.Cur < limit.Max {
		return "-S "
	}
	return ""
}
