package builder

import (
	"os"

	"github.com/cespare/xxhash/v2"
)

// machine returns wire.BuilderState's. Containers see the boot id of their host.
func machine() uint64 {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return 0 // which costs only some choices of placement
	}
	return xxhash.Sum64(boot)
}
