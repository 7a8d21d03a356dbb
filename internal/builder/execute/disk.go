package execute

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// A disk counts as full a little before it is, since a step that met a full disk
// may have freed some of it by the time that anyone looks.
const (
	reserveBytes  = 64 << 20
	reserveShare  = 50 // of a small disk
	reserveInodes = 256
)

// ErrDiskFull reports that the builder's disk has too little room for steps.
var ErrDiskFull = errors.New("the builder's disk is full")

// CheckDisk reports ErrDiskFull for the disk that holds dir.
func CheckDisk(dir string) error {
	var stat unix.Statfs_t
	if err := unix.Statfs(dir, &stat); err != nil {
		return fmt.Errorf("examine the disk of %s: %w", dir, err)
	}
	free, total := stat.Bavail*uint64(stat.Bsize), stat.Blocks*uint64(stat.Bsize)
	if free < min(reserveBytes, total/reserveShare) || (stat.Files > 0 && stat.Ffree < reserveInodes) {
		return fmt.Errorf("%w: %s has %d KiB and %d inodes left", ErrDiskFull, dir, free>>10, stat.Ffree)
	}
	return nil
}
