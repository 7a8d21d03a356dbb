package sandbox

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/volume"
)

// Traits describes all that makes steps see, or be judged by, other things here than on another builder.
// Only builders with equal traits may share results.
func (s *Sandbox) Traits() string { return s.traits }

// probe learns the traits.
func (s *Sandbox) probe() error {
	dir := s.Shelf() + "/probe"
	order, err := probeOrder(dir)
	// An unprivileged overlay keeps its marks in such attributes, which a tmpfs has from Linux 6.6.
	attributes := unix.Setxattr(dir, "user.probe", nil, 0) == nil
	s.diskOnly = !attributes && !s.config.Guarded

	// Nothing counts the files that a step is refused, and a program may raise its stack as far as it can, as GCC does.
	// Limits on open files from systemd's default upwards count as one.
	var files, stack unix.Rlimit
	err = errors.Join(err, unix.Getrlimit(unix.RLIMIT_NOFILE, &files), unix.Getrlimit(unix.RLIMIT_STACK, &stack))
	s.traits = fmt.Sprintf("guarded %t\nfuse %t\norder %s\nattributes %t\nopen files %d\nstack %d\netc %x\n",
		s.config.Guarded, s.fuse != nil, order, attributes, min(files.Max, MostFiles), stack.Max,
		sha256.Sum256(fmt.Append(nil, FixedFiles)))
	return errors.Join(err, RemoveAll(dir))
}

// probeOrder lists a new directory after each kind of change. The order of a tmpfs follows from those changes alone,
// by rules that differ between kernels.
func probeOrder(dir string) (string, error) {
	var listings []string
	errs := []error{os.Mkdir(dir, 0o700)}
	then := func(changes ...error) {
		names, err := volume.Listing(dir)
		listings, errs = append(listings, strings.Join(names, "")), append(append(errs, changes...), err)
	}
	create := func(name string) error { return os.WriteFile(dir+name, nil, 0o600) }
	then(create("/b"), create("/d"), create("/a"), create("/e"), create("/c"))
	then(os.Remove(dir+"/d"), create("/f"))
	then(os.Rename(dir+"/b", dir+"/g"))
	then(os.Rename(dir+"/c", dir+"/a"))
	then(unix.Renameat2(unix.AT_FDCWD, dir+"/e", unix.AT_FDCWD, dir+"/g", unix.RENAME_EXCHANGE))
	then(os.Link(dir+"/a", dir+"/h"))
	return strings.Join(listings, " "), errors.Join(errs...)
}
