package shortage

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// A disk counts as full a little before it is, so that a builder does not take steps only to hand them back.
const (
	reserveBytes                = 64 << 20
	reserveInodes, fewestInodes = 4096, 256
	reserveShare                = 50 // of a small disk
)

// ErrDiskFull reports that the builder's disk has too little room for steps.
var ErrDiskFull = errors.New("the builder's disk is full")

// CheckDisk reports ErrDiskFull for the disk that holds dir.
func CheckDisk(dir string) error { return checkDisk(dir, 1) }

// CheckSpareDisk is CheckDisk with twice the reserve, for a writer that can stop before other steps suffer.
func CheckSpareDisk(dir string) error { return checkDisk(dir, 2) }

func checkDisk(dir string, reserves int64) error {
	var disk unix.Statfs_t
	if err := unix.Statfs(dir, &disk); err != nil {
		return fmt.Errorf("examine the disk of %s: %w", dir, err)
	}
	free, total := int64(disk.Bavail)*disk.Bsize, int64(disk.Blocks)*disk.Bsize
	countsInodes := disk.Files > 0
	if free < reserves*min(reserveBytes, total/reserveShare) ||
		countsInodes && disk.Ffree < max(fewestInodes, min(reserveInodes, disk.Files/reserveShare)) {
		return fmt.Errorf("%w: %s had %d KiB and %d inodes left", ErrDiskFull, dir, free>>10, disk.Ffree)
	}
	return nil
}
