package shortage

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ErrDiskError reports an error of the builder's file system that left it writable, and that a step may have passed over.
var ErrDiskError = errors.New("the builder's file system met an error: see the kernel's log")

// diskErrors counts the errors of the file system that holds dir, as ext4 and Btrfs tell any user. XFS shuts down instead.
func diskErrors(dir string) func() int64 {
	var stat unix.Stat_t
	_ = unix.Stat(dir, &stat) // or else measuring the disk fails too
	device, _ := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(stat.Dev), unix.Minor(stat.Dev)))
	files, _ := filepath.Glob("/sys/fs/btrfs/" + btrfsID(dir) + "/devinfo/*/error_stats") // the pattern is sound
	if device != "" {
		files = append(files, "/sys/fs/ext4/"+filepath.Base(device)+"/errors_count")
	}
	return func() (total int64) {
		for _, file := range files {
			text, _ := os.ReadFile(file) // a file that cannot be read counts nothing
			for word := range strings.FieldsSeq(string(text)) {
				n, _ := strconv.ParseInt(word, 10, 64) // nor does a name
				total += n
			}
		}
		return total
	}
}

// btrfsID returns the UUID of dir's file system. It is all zeros unless that is Btrfs.
func btrfsID(dir string) string {
	const fsInfo = 0x8400941f // BTRFS_IOC_FS_INFO
	var info [1024]byte
	if fd, err := unix.Open(dir, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0); err == nil {
		_, _, _ = unix.Syscall(unix.SYS_IOCTL, uintptr(fd), fsInfo, uintptr(unsafe.Pointer(&info)))
		_ = unix.Close(fd)
	}
	id := info[16:32]
	return fmt.Sprintf("%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:])
}
