package image

import (
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// limits describes the hard limits that steps inherit. Nothing counts the files that a step is refused, and a program may raise
// its stack as far as it can, as GCC does. So builders with different limits must share no result.
// Limits on open files from systemd's default upwards count as one.
var limits = func() string {
	var files, stack unix.Rlimit
	_, _ = unix.Getrlimit(unix.RLIMIT_NOFILE, &files), unix.Getrlimit(unix.RLIMIT_STACK, &stack) // they fail only for a bad argument
	return fmt.Sprintf("%d open files\n%d of stack\n", min(files.Max, 512<<10), stack.Max)
}()

// Stamp turns the digest of the system directories into the image that a builder on this machine announces.
func Stamp(system content.Digest) content.Digest {
	return step.StampLimits(step.StampImage(system), limits)
}
