package sandbox

import (
	"errors"
	"os"
)

// checkOvercommit refuses a machine whose kernel denies a step memory for what others have asked for. Nothing counts those refusals.
func checkOvercommit() error {
	if mode, _ := os.ReadFile("/proc/sys/vm/overcommit_memory"); string(mode) == "2\n" {
		return errors.New("strict overcommit would change what steps do: set vm.overcommit_memory to 0 or 1, and bound the builder by a cgroup")
	}
	return nil
}
