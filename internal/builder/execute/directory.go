package execute

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/builder/blobs"
)

// disinherit takes from an empty directory what it has from its parent, and would pass on to all that steps see and make.
func disinherit(dir string) error {
	for _, list := range []string{"system.posix_acl_default", "system.posix_acl_access"} {
		if err := unix.Removexattr(dir, list); err != nil && !errors.Is(err, unix.ENODATA) && !errors.Is(err, unix.EOPNOTSUPP) {
			return fmt.Errorf("remove the ACL of %s: %w", dir, err)
		}
	}
	return errors.Join(os.Chown(dir, -1, os.Getegid()), os.Chmod(dir, 0o700), blobs.ClearInheritedFlags(dir))
}
