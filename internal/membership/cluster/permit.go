package cluster

// A Permit lets a scheduler whose disk is in doubt help to elect a leader, if every other one has a permit too.
// It is kept in the scheduler's file, which outlasts the disk, and it is spent once the scheduler has had a leader.
type Permit string

// The permits.
const (
	NoPermit Permit = ""
	// PermitFound is for a new cluster, whose disks are empty, restored, or another cluster's.
	PermitFound Permit = "found"
	// PermitMove is for disks that were all copied together.
	PermitMove Permit = "move"
)

// SpendPermit takes the permit out of the file that the configuration was loaded from, if any.
func (c *NodeConfig) SpendPermit() error {
	if c.path == "" {
		return nil
	}
	return EditFile(c.path, func(file *NodeConfig) error {
		if file.Credential.Authority == c.Credential.Authority { // or else the file is already the next cluster's
			file.Permit = NoPermit
		}
		return nil
	})
}
