package offline

import (
	"fmt"
	"os/exec"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox"
)

// manyFiles is the least hard limit on open files that is no part of a system image.
const manyFiles = 512 << 10

// GeneratorsLimits returns the commands by which the shell of an edge gets the limits that this step has set.
// That on open files begins as the builder's, so it counts only where every builder with this system image has it.
func GeneratorsLimits() ([]string, error) {
	commands := sandbox.ChangedLimits()
	var files unix.Rlimit
	text, err := exec.Command("/bin/sh", "-c", "ulimit -Sn; ulimit -Hn").Output() // Go raises its own, and gives a child the one that it found
	if err == nil {
		_, err = fmt.Sscan(string(text), &files.Cur, &files.Max)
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
	return commands, nil
}
