package step

import "strings"

// A workspace generator is a hit in trees that it never ran in, and its recipes must name the files of the present one.
// So its entry holds only their texts, and sealing a file gives each such generator a second step: its sealer. That has
// the generator's inputs, and at the paths below what the generator did to them. It starts no process, and people are
// not shown it. See journal/workspace-generators.md.
const (
	SealingDir     = "^sealing"
	SealingChanges = SealingDir + "/" + ChangesName // the generator's WorkspaceOutput
	SealingRemoved = SealingDir + "/" + RemovedName // its RemovedOutput, or an empty file

	ChangesName, RemovedName = "changes", "removed"

	// RemovedOutput is a file with the path of each input that a workspace generator removed, and a NUL after each.
	// An entry has it only if there are any.
	//
	// If the recipes need a report or a discarded file, which WorkspaceOutput lacks, it is a directory that takes the
	// place of SealingDir: that file is at RemovedName, and the changes to seal against are at ChangesName.
	RemovedOutput = "^removed"

	sealerEnding = "^" // no name that people give has it
)

// SealerName returns the name of a workspace generator's sealer.
func SealerName(generator string) string { return generator + sealerEnding }

// ShownName gives a sealer the name of its generator, and leaves other names as they are.
func ShownName(name string) string { return strings.TrimSuffix(name, sealerEnding) }

// IsSealerName reports whether SealerName made a name.
func IsSealerName(name string) bool { return strings.HasSuffix(name, sealerEnding) }

// Sealer returns the command of c's sealer, or nil if it has none. Its Workspace says where absolute links lead.
func (c *Command) Sealer() *Command {
	if c.Workspace == nil || len(c.Outputs) == 0 {
		return nil
	}
	return &Command{
		Platform: c.Platform, CPUs: DefaultCPUs, Timeout: DefaultTimeout, Outputs: c.Outputs, Workspace: c.Workspace,
		Traits: Traits{Seals: true},
	}
}
