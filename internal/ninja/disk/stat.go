package disk

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// A Stat changes whenever its file does. It is zero if there is no file.
type Stat struct {
	Mode, Links, User, Group uint32
	Inode                    uint64
	Size, Modified, Changed  int64
}

// StatOf follows no link at the end of the path.
func StatOf(path string) Stat {
	stat, _, _ := statOnMount(unix.AT_FDCWD, path)
	return stat
}

// statOnMount also returns an id that no other mount has had since the boot. That is 0 before Linux 6.8.
func statOnMount(dir int, path string) (_ Stat, mount uint64, _ error) {
	var raw unix.Statx_t
	err := error(unix.EINTR)
	for errors.Is(err, unix.EINTR) {
		err = unix.Statx(dir, path, unix.AT_SYMLINK_NOFOLLOW|unix.AT_NO_AUTOMOUNT,
			unix.STATX_BASIC_STATS|unix.STATX_MNT_ID_UNIQUE, &raw)
	}
	if err != nil {
		return Stat{}, 0, err
	}
	if raw.Mask&unix.STATX_MNT_ID_UNIQUE != 0 {
		mount = raw.Mnt_id
	}
	inode := raw.Ino ^ unix.Mkdev(raw.Dev_major, raw.Dev_minor)<<40
	return Stat{uint32(raw.Mode), raw.Nlink, raw.Uid, raw.Gid, inode, int64(raw.Size), nanos(raw.Mtime), nanos(raw.Ctime)}, mount, nil
}

func nanos(t unix.StatxTimestamp) int64 { return time.Unix(t.Sec, int64(t.Nsec)).UnixNano() }

// mayHaveWriter is false only if no process has a file open for writing. One that has it mapped can write with no trace.
// Only the file's owner can ask.
func mayHaveWriter(file *os.File) bool {
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	if err == nil {
		_, err = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK) // a later writer changes the ctime
	}
	return err != nil
}

// Born returns when a file was created, or 0 if its file system does not say.
func Born(path string) int64 {
	var raw unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, unix.AT_SYMLINK_NOFOLLOW, unix.STATX_BTIME, &raw) != nil || raw.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return nanos(raw.Btime)
}

// Exists reports whether there was a file of any kind.
func (s Stat) Exists() bool { return s.Mode != 0 }

// IsDir reports whether it is a directory.
func (s Stat) IsDir() bool { return s.Mode&unix.S_IFMT == unix.S_IFDIR }

// IsLink reports whether it is a symbolic link.
func (s Stat) IsLink() bool { return s.Mode&unix.S_IFMT == unix.S_IFLNK }

// IsRegular reports whether it is a plain file.
func (s Stat) IsRegular() bool { return s.Mode&unix.S_IFMT == unix.S_IFREG }

// IsDisk reports whether it is a block device.
func (s Stat) IsDisk() bool { return s.Mode&unix.S_IFMT == unix.S_IFBLK }

// CoarseNow reads the clock that stamps files.
func CoarseNow() int64 {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &now) // it fails only for an unknown clock
	return now.Nano()
}

// isRacy reports whether a write just after now could leave the file's times as they are.
func (s Stat) isRacy(now int64) bool {
	if s.Changed%int64(time.Second) == 0 { // some file systems keep only even seconds
		now -= int64(2 * time.Second)
	}
	return s.Changed >= now
}
