package shortage

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// A disk counts as full a little before it is, since a step that met a full disk
// may have freed some of it by the time that anyone looks.
const (
	reserveBytes                = 64 << 20
	reserveInodes, fewestInodes = 4096, 256
	reserveShare                = 50 // of a small disk
)

// ErrDiskFull reports that the builder's disk has too little room for steps.
var ErrDiskFull = errors.New("the builder's disk is full")

// CheckDisk reports ErrDiskFull for the disk that holds dir.
func CheckDisk(dir string) error {
	_, _, err := measureDisk(dir)
	return err
}

// measureDisk returns what is free beyond the reserve.
func measureDisk(dir string) (bytes, inodes int64, err error) {
	return measureUnder(ownQuotas(dir), dir)
}

func measureUnder(quotas []quota, dir string) (bytes, inodes int64, err error) {
	var stat unix.Statfs_t
	if err := unix.Statfs(dir, &stat); err != nil {
		return 0, 0, fmt.Errorf("examine the disk of %s: %w", dir, err)
	}
	under := ""
	for _, q := range quotas {
		whole := stat
		if q.shrink(&stat); stat != whole {
			under = " under a quota"
		}
	}
	free, total := int64(stat.Bavail)*stat.Bsize, int64(stat.Blocks)*stat.Bsize
	bytes, inodes = free-min(reserveBytes, total/reserveShare), plenty
	if stat.Files > 0 { // some file systems do not count them
		inodes = int64(min(stat.Ffree, plenty)) - int64(max(fewestInodes, min(reserveInodes, stat.Files/reserveShare)))
	}
	if bytes < 0 || inodes < 0 {
		err = fmt.Errorf("%w: %s had %d KiB and %d inodes left%s", ErrDiskFull, dir, free>>10, stat.Ffree, under)
	}
	return bytes, inodes, err
}
