package sandbox

import (
	"errors"
	"fmt"
	"syscall"
)

const namespaceAdvice = `The kernel refuses the namespaces that keep steps apart. To allow them:
  on any system:        sysctl -w user.max_user_namespaces=65536
  on Ubuntu 23.10 on:   sysctl -w kernel.apparmor_restrict_unprivileged_userns=0
  on older Debian:      sysctl -w kernel.unprivileged_userns_clone=1
  in Docker:            docker run --privileged`

const overlayAdvice = `Steps need Linux 5.12 or later, and the builder's directory on a local file
system such as ext4, XFS or Btrfs: not on NFS, nor on a container's own overlay (use a volume).`

// A fault is a failed system call of the supervisor or of an init, in a form
// that can cross to the builder.
type fault struct {
	Message string
	Errno   syscall.Errno
	Kernel  bool // the call asked for a namespace or a mount, and used no disk
}

func (f *fault) Error() string { return f.Message }
func (f *fault) Unwrap() error { return f.Errno }

func newFault(err error, kernel bool) *fault {
	f := &fault{Message: err.Error(), Kernel: kernel}
	errors.As(err, &f.Errno)
	return f
}

// explainRefusal adds to an error of Start what an operator can do about it.
func explainRefusal(err error) error {
	var f *fault
	if !errors.As(err, &f) {
		return err
	}
	// ENOSPC is how the kernel says that a user may have no more namespaces.
	refused := f.Errno == syscall.EPERM || f.Errno == syscall.EACCES || f.Errno == syscall.ENOSPC
	switch {
	case f.Kernel && refused:
		return fmt.Errorf("%w\n%s", err, namespaceAdvice)
	case f.Errno == syscall.EINVAL || f.Errno == syscall.ENOSYS || f.Errno == syscall.ENODEV:
		return fmt.Errorf("%w\n%s", err, overlayAdvice)
	default:
		return err
	}
}
