package image

import (
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// Steps have the builder's user and groups, and none of its privileges.
var (
	ownUser   = os.Geteuid()
	ownGroups = func() []int {
		groups, _ := os.Getgroups() // it fails only if they change meanwhile
		return append(groups, os.Getegid())
	}()
)

// modeOf returns a file's mode and, above that, the rights to read and run it that some have and steps lack.
// So an owner counts only where it decides what a step may do.
func modeOf(stat *unix.Statx_t) uint32 {
	mode := uint32(stat.Mode)
	granted := mode
	if int(stat.Uid) == ownUser {
		granted = mode >> 6
	} else if slices.Contains(ownGroups, int(stat.Gid)) {
		granted = mode >> 3
	}
	withheld := (mode>>6 | mode>>3 | mode) &^ granted & (unix.S_IROTH | unix.S_IXOTH)
	return withheld<<16 | mode
}
