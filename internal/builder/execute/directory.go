package execute

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// disinherit takes from an empty directory what it has from its parent, and would pass on to all that steps see and
// make.
func disinherit(dir string) error {
	for _, list := range []string{"system.posix_acl_default", "system.posix_acl_access"} {
		if err := unix.Removexattr(
			dir,
			list,
		); err != nil && !errors.Is(err, unix.ENODATA) &&
			!errors.Is(err, unix.EOPNOTSUPP) {
			return fmt.Errorf("remove the ACL of %s: %w", dir, err)
		}
	}
	return errors.Join(os.Chown(dir, -1, os.Getegid()), os.Chmod(dir, 0o700), clearInheritedFlags(dir))
}

// clearInheritedFlags clears those that steps would notice, such as the one for names in any case.
func clearInheritedFlags(dir string) error {
	const noticed = 0x40000000 | 0x40 | 0x8 | 0x10000 // FS_CASEFOLD_FL, FS_NODUMP_FL, FS_SYNC_FL, FS_DIRSYNC_FL
	file, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer file.Close()
	flags, _ := unix.IoctlGetUint32(int(file.Fd()), unix.FS_IOC_GETFLAGS) // some file systems have none
	if flags&noticed == 0 {
		return nil
	}
	return os.NewSyscallError(
		"clear the flags of "+dir,
		unix.IoctlSetPointerInt(int(file.Fd()), unix.FS_IOC_SETFLAGS, int(flags&^noticed)),
	)
}
