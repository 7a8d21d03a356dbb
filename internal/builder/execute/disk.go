package execute

import (
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox"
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
func CheckDisk(dir string) error { return checkRoom(dir, 0) }

// maxBytesPerMicrosecond is more than a step can write.
const maxBytesPerMicrosecond = 4 << 10

// mostWritten is the most that a run may have needed and then deleted. With less room
// than that, the run may have met a full disk, and left no other sign of it.
func (e *Executor) mostWritten(exit sandbox.Exit, output *log, ran time.Duration) int64 {
	if exit.Success() {
		return 0
	}
	most := exit.Written
	// Not every file system counts what is written to it.
	if output.mentions(unix.ENOSPC.Error()) {
		most = max(most, reserveBytes+ran.Microseconds()*maxBytesPerMicrosecond)
	}
	return min(most, e.sandbox.Limits().DiskBytes)
}

// checkRoom reports ErrDiskFull if writing so many bytes would fill the disk.
func checkRoom(dir string, needed int64) error {
	var stat unix.Statfs_t
	if err := unix.Statfs(dir, &stat); err != nil {
		return fmt.Errorf("examine the disk of %s: %w", dir, err)
	}
	free, total := stat.Bavail*uint64(stat.Bsize), stat.Blocks*uint64(stat.Bsize)
	if free < uint64(needed)+min(reserveBytes, total/reserveShare) || (stat.Files > 0 && stat.Ffree < reserveInodes) {
		return fmt.Errorf("%w: %s has %d KiB and %d inodes left", ErrDiskFull, dir, free>>10, stat.Ffree)
	}
	return nil
}
