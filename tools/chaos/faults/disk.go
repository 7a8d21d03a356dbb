package faults

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// empty removes all that is in dir, and creates dir if there is none.
func empty(dir string) error {
	// A builder leaves directories that even their owner may not enter.
	_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			_ = os.Chmod(path, 0o700)
		}
		return nil
	})
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if err := os.RemoveAll(filepath.Join(dir, entry.Name())); err != nil {
			return err
		}
	}
	return os.MkdirAll(dir, 0o700)
}

// mirror makes the directory to a copy of from, which is one of the node's disks.
func (n *Node) mirror(from, to string) error {
	if err := empty(to); err != nil {
		return err
	}
	// A builder's steps go on while it is stopped, so their files may vanish under the copy.
	if out, err := exec.Command("cp", "-a", from+"/.", to).CombinedOutput(); err != nil && n.Role != builder {
		return fmt.Errorf("copying %s: %w: %s", from, err, out)
	}
	return nil
}

// overwrite makes the directory to equal from, and keeps the inodes that both have, as the return of a disk image does.
func overwrite(from, to string) error {
	err := filepath.WalkDir(to, func(path string, entry fs.DirEntry, err error) error {
		if _, absent := os.Lstat(from + strings.TrimPrefix(path, to)); err != nil || absent == nil {
			return err
		}
		if err = os.RemoveAll(path); err == nil && entry.IsDir() {
			return fs.SkipDir
		}
		return err
	})
	if out, cpErr := exec.Command("cp", "-a", from+"/.", to).CombinedOutput(); cpErr != nil {
		return fmt.Errorf("copying %s: %w: %s", from, cpErr, out)
	}
	return err
}

// oldDisk is where the node's earlier disk is kept.
func (n *Node) oldDisk() string { return n.Dir + ".old" }

// saveDisk copies the disk of a running node, as it is at one instant.
func (n *Node) saveDisk() error {
	n.signal(syscall.SIGSTOP)
	defer n.signal(syscall.SIGCONT)
	time.Sleep(50 * time.Millisecond) // for system calls under way
	return n.mirror(n.Dir, n.oldDisk())
}

// files returns the paths of the regular files below dir that hold something, and their total size.
func files(dir string) (paths []string, total int64) {
	_ = filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() && info.Size() > 0 {
			paths, total = append(paths, path), total+info.Size()
		}
		return nil
	})
	return paths, total
}

// damage applies harm to one of the files below dir, and to each other with a chance of a third.
// It returns their names.
func damage(rng *rand.Rand, dir string, harm func(*rand.Rand, *os.File, int64) error) (harmed []string, err error) {
	paths, _ := files(dir)
	for i, j := range rng.Perm(len(paths)) {
		if i > 0 && rng.IntN(3) > 0 {
			continue
		}
		file, openErr := os.OpenFile(paths[j], os.O_RDWR, 0)
		if openErr != nil { // gone since, or read-only
			continue
		}
		if info, statErr := file.Stat(); statErr == nil && info.Size() > 0 {
			err = errors.Join(err, harm(rng, file, info.Size()))
			harmed = append(harmed, filepath.Base(paths[j]))
		}
		err = errors.Join(err, file.Close())
	}
	return harmed, err
}

func flipBits(rng *rand.Rand, file *os.File, size int64) error {
	for range 1 + rng.IntN(8) {
		b, at := []byte{0}, rng.Int64N(size)
		if _, err := file.ReadAt(b, at); err != nil {
			return err
		}
		b[0] ^= 1 << rng.IntN(8)
		if _, err := file.WriteAt(b, at); err != nil {
			return err
		}
	}
	return nil
}

func cutShort(rng *rand.Rand, file *os.File, size int64) error {
	return file.Truncate(rng.Int64N(size))
}

// onSmallDisk runs act while the node's data is on a tmpfs with a little room, and then moves the data back.
func (n *Node) onSmallDisk(act func() error) error {
	transit := n.Dir + ".transit"
	n.kill()
	_, used := files(n.Dir)
	if err := n.mirror(n.Dir, transit); err != nil {
		return err
	}
	if err := unix.Mount("tmpfs", n.Dir, "tmpfs", 0, fmt.Sprintf("size=%d,mode=700", 2*used+256<<20)); err != nil {
		return fmt.Errorf("mounting a tmpfs on %s: %w", n.Dir, err)
	}
	err := errors.Join(n.mirror(transit, n.Dir), n.start())
	if err == nil {
		err = act()
	}
	n.kill()
	return errors.Join(err, n.mirror(n.Dir, transit), unix.Unmount(n.Dir, unix.MNT_DETACH),
		n.mirror(transit, n.Dir), empty(transit), n.start())
}

// fillFor takes all the room on the node's disk for so long, with a file that has no name.
func (n *Node) fillFor(length time.Duration) error {
	ballast, err := os.OpenFile(n.Dir, os.O_WRONLY|unix.O_TMPFILE, 0o600)
	if err != nil {
		return err
	}
	n.blows.Add(1)
	for block := make([]byte, 1<<20); err == nil; {
		_, err = ballast.Write(block)
	}
	if !errors.Is(err, syscall.ENOSPC) {
		return errors.Join(err, ballast.Close())
	}
	time.Sleep(length)
	return ballast.Close()
}
