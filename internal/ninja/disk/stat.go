package disk

import (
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
	var raw unix.Stat_t
	err := unix.Lstat(path, &raw)
	for err == unix.EINTR {
		err = unix.Lstat(path, &raw)
	}
	if err != nil {
		return Stat{}
	}
	return Stat{raw.Mode, uint32(raw.Nlink), raw.Uid, raw.Gid, raw.Ino ^ raw.Dev<<40, raw.Size, raw.Mtim.Nano(), raw.Ctim.Nano()}
}

// Born returns when a file was created, or 0 if its file system does not say.
func Born(path string) int64 {
	var raw unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, unix.AT_SYMLINK_NOFOLLOW, unix.STATX_BTIME, &raw) != nil || raw.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return time.Unix(raw.Btime.Sec, int64(raw.Btime.Nsec)).UnixNano()
}

// Exists reports whether there was a file of any kind.
func (s Stat) Exists() bool { return s.Mode != 0 }

// IsDir reports whether it is a directory.
func (s Stat) IsDir() bool { return s.Mode&unix.S_IFMT == unix.S_IFDIR }

// IsLink reports whether it is a symbolic link.
func (s Stat) IsLink() bool { return s.Mode&unix.S_IFMT == unix.S_IFLNK }

// IsRegular reports whether it is a plain file.
func (s Stat) IsRegular() bool { return s.Mode&unix.S_IFMT == unix.S_IFREG }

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
