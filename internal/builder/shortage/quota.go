package shortage

import (
	"cmp"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A quota is the kernel's struct if_dqblk. A limit of zero is none.
type quota struct {
	hardKiB, softKiB, usedBytes        uint64
	hardInodes, softInodes, usedInodes uint64
	_                                  [3]uint64
}

// ownQuotas returns those of this user and its group on dir's file system, from Linux 5.14.
func ownQuotas(dir string) (quotas []quota) {
	const getQuota = 0x800007 << 8 // QCMD(Q_GETQUOTA, 0)
	fd, err := unix.Open(dir, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	defer func() { _ = unix.Close(fd) }()
	var disk unix.Statfs_t
	_ = unix.Fstatfs(fd, &disk)                               // or else measuring the disk fails too
	for kind, id := range []int{os.Geteuid(), os.Getegid()} { // USRQUOTA and GRPQUOTA
		if !binds(&disk, id) {
			continue
		}
		var q quota
		if _, _, errno := unix.Syscall6(unix.SYS_QUOTACTL_FD, uintptr(fd), uintptr(getQuota|kind), uintptr(id), uintptr(unsafe.Pointer(&q)), 0, 0); errno == 0 {
			quotas = append(quotas, q)
		}
	}
	return quotas
}

// binds reports whether the limits that a disk keeps under an id are that id's. Those of 0 on XFS are the defaults for all others.
func binds(disk *unix.Statfs_t, id int) bool { return id != 0 || disk.Type != unix.XFS_SUPER_MAGIC }

// shrink makes a disk look no larger than the quota, as the kernel itself does for that of a project.
// A soft limit counts, since its grace may end at any time.
func (q quota) shrink(disk *unix.Statfs_t) {
	if limit, block := cmp.Or(q.softKiB, q.hardKiB)<<10, uint64(disk.Bsize); limit > 0 {
		disk.Blocks, disk.Bavail = min(disk.Blocks, limit/block), min(disk.Bavail, (limit-min(limit, q.usedBytes))/block)
	}
	if limit := cmp.Or(q.softInodes, q.hardInodes); limit > 0 {
		disk.Files, disk.Ffree = min(disk.Files, limit), min(disk.Ffree, limit-min(limit, q.usedInodes))
	}
}
