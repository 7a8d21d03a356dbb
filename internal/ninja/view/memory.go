package view

// An overlay cannot keep its upper layer on every file system: not on another overlay, as in a container, nor on NFS.
// There the keeper mounts a tmpfs for the layers, and hands it to the client as a descriptor. What the command has
// written is then copied to the job's Scratch, from where it can be moved into place.

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/local"
)

// inMemoryFlag is a keeper's argument.
const inMemoryFlag = "-in-memory"

// takesLayers reports whether an empty directory's file system can be an overlay's upper layer.
func takesLayers(dir string) bool {
	from, to := dir+"/probe", dir+"/moved"
	defer os.Remove(from)
	defer os.Remove(to)
	return os.WriteFile(from, nil, 0o600) == nil &&
		unix.Renameat2(unix.AT_FDCWD, from, unix.AT_FDCWD, to, unix.RENAME_WHITEOUT) == nil
}

// moveToMemory makes a tmpfs the keeper's working directory, and sends that to the client over its standard input.
func moveToMemory() error {
	dir, err := unix.Getwd()
	if err != nil {
		return err
	} else if err := unix.Mount("layers", dir, "tmpfs", unix.MS_NODEV, "mode=700"); err != nil {
		return fmt.Errorf("mount a tmpfs: %w", err)
	} else if unix.Setxattr(dir, "user.probe", nil, 0) != nil { // an overlay marks the directories that are made anew
		return errors.New("on the file system of this build directory, it takes Linux 6.6")
	}
	memory, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer memory.Close()
	return errors.Join(memory.Chdir(), unix.Sendmsg(0, []byte{0}, unix.UnixRights(int(memory.Fd())), nil, unix.MSG_NOSIGNAL))
}

// receiveMemory has the layers lie in the keeper's tmpfs, which outlasts the keeper for as long as it is open.
func (r *Result) receiveMemory(keeper *os.File) (received bool) {
	_, fd, _ := local.Receive(int(keeper.Fd())) // the keeper reports why it has sent none
	if fd >= 0 {
		r.memory, r.layers.Dir = os.NewFile(uintptr(fd), "layers"), fmt.Sprint("/proc/self/fd/", fd)
	}
	return fd >= 0
}

// onDisk returns where a path of the layers is in the job's Scratch.
func (r *Result) onDisk(upper string) string { return r.dir + strings.TrimPrefix(upper, r.layers.Dir) }

// copyToDisk copies an upper layer, but for its whiteouts, which only the original need have.
func (r *Result) copyToDisk(top string) error {
	var copied []string
	firstNames := map[uint64]string{} // by inode
	err := filepath.WalkDir(top, func(from string, _ fs.DirEntry, err error) error {
		stat := disk.StatOf(from)
		if first, isLinked := firstNames[stat.Inode]; err != nil || isWhiteout(stat) {
			return err
		} else if isLinked {
			return os.Link(first, r.onDisk(from))
		}
		copied, firstNames[stat.Inode] = append(copied, from), r.onDisk(from)
		return copyEntry(from, r.onDisk(from), stat)
	})
	for _, from := range slices.Backward(copied) { // a directory may end up closed
		if err == nil {
			err = copyStatus(from, r.onDisk(from))
		}
	}
	return err
}

func copyEntry(from, to string, stat disk.Stat) error {
	switch {
	case stat.IsDir():
		return os.Mkdir(to, 0o700)
	case stat.IsLink():
		target, err := os.Readlink(from)
		return errors.Join(err, os.Symlink(target, to))
	case !stat.IsRegular():
		return unix.Mknod(to, stat.Mode, 0)
	}
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	copied, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(copied, source)
	return errors.Join(err, copied.Close())
}

// copyStatus copies the owner, the extended attributes, the mode and the times.
func copyStatus(from, to string) error {
	var stat unix.Stat_t
	err := unix.Lstat(from, &stat)
	if os.Geteuid() == 0 {
		_ = os.Lchown(to, int(stat.Uid), int(stat.Gid)) // the root of a container may not know the owner
	}
	if stat.Mode&unix.S_IFMT != unix.S_IFLNK {
		for name, value := range disk.Attributes(from) {
			if !strings.HasPrefix(name, "user.overlay.") && name != "security.selinux" { // which the file system gives
				err = errors.Join(err, unix.Setxattr(to, name, value, 0))
			}
		}
		err = errors.Join(err, unix.Chmod(to, stat.Mode&^unix.S_IFMT))
	}
	return errors.Join(err, unix.UtimesNanoAt(unix.AT_FDCWD, to, []unix.Timespec{stat.Atim, stat.Mtim}, unix.AT_SYMLINK_NOFOLLOW))
}
