package builder

import (
	"cmp"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/sandbox"
)

// limitsOf returns the bounds on a builder's steps. The leader may raise one run's memory, unless the file sets that.
func limitsOf(config *cluster.NodeConfig) sandbox.Limits {
	const ownPart, leastOwn = 8, 512 << 20 // what the default leaves to the builder and the system
	machine := sandbox.MachineMemory()
	total := cmp.Or(config.MemoryBytes, max(machine-max(machine/ownPart, leastOwn), machine/2))
	return sandbox.Limits{
		MemoryBytes: cmp.Or(config.StepMemoryBytes, min(total, machine/2)), TotalMemoryBytes: total,
		DiskBytes: config.StepDiskBytes, Processes: config.StepProcesses,
	}
}
