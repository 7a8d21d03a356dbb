// Package volume makes file systems on a disk that is not trusted, and that other programs can reach. It takes root.
//
//	ext4, mounted nowhere → a loop device → one file of a FUSE server (blocks.go) → a file with no name
//
// Invariant: each block that the kernel reads is the one that it wrote, and each write is kept, or else the server has
// ended before answering. So while Err is nil, nothing has happened to the files but through the mount.
//
// The server is a process of its own, since one that waits in the kernel for itself cannot be killed. Each layer lasts
// just as long as the one above holds it, so all go with the last descriptor of the mount.
package volume

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// ErrUnsupported reports a machine that lacks a part of a Volume.
var ErrUnsupported = errors.New("it takes loop devices, ext4 and mkfs.ext4")

// A Volume is an empty file system at first. It takes room on the disk only for what is written to it.
type Volume struct {
	// Mount is detached. The caller closes it.
	Mount *os.File

	served *os.File // the FUSE mount
	ended  chan struct{}
	reason error // read only after ended
}

// New makes a Volume of that size on the disk of dir.
func New(dir string, size int64) (_ *Volume, err error) {
	v := &Volume{ended: make(chan struct{})}
	if err := v.serve(dir, size); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(v.Err(), err)
			v.Close()
		}
	}()
	device, err := attach(v.served)
	if err != nil {
		return nil, err
	}
	defer device.Close()
	if err := format(device); err != nil {
		return nil, err
	}
	v.Mount, err = Mount("ext4", "discard,noinit_itable,nobarrier,source="+pathOf(device))
	if errors.Is(err, unix.ENODEV) {
		err = fmt.Errorf("%w: %w", ErrUnsupported, err)
	}
	return v, err
}

func (v *Volume) serve(dir string, size int64) error {
	backing, err := os.CreateTemp(dir, "volume") // not every file system has O_TMPFILE
	if err != nil {
		return err
	}
	defer backing.Close()
	if err := errors.Join(os.Remove(backing.Name()), backing.Truncate(size/blockBytes*blockBytes)); err != nil {
		return err
	}
	fd, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("open /dev/fuse", err)
	}
	connection := os.NewFile(uintptr(fd), "/dev/fuse")
	defer connection.Close()
	const options = "rootmode=100000,user_id=0,group_id=0,allow_other,fd="
	if v.served, err = Mount("fuse", fmt.Sprint(options, fd)); err != nil {
		return err
	}
	var said bytes.Buffer
	server := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{serverName}, Env: []string{"GOMAXPROCS=2", "GORACE=atexit_sleep_ms=0"},
		Stderr: &said, ExtraFiles: []*os.File{connection, backing}, SysProcAttr: &syscall.SysProcAttr{Setpgid: true},
	}
	if err := server.Start(); err != nil {
		return errors.Join(err, v.served.Close())
	}
	go func() {
		v.reason = errors.Join(server.Wait(), errors.New(strings.TrimSpace(said.String())))
		close(v.ended)
	}()
	return nil
}

// attach returns a loop device for a file, which is free again once nothing has it open.
func attach(served *os.File) (*os.File, error) {
	control, err := os.OpenFile("/dev/loop-control", os.O_RDWR, 0)
	if err != nil {
		return nil, unsupportedIfDenied(err)
	}
	defer control.Close()
	fd, err := unix.Open(pathOf(served), unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("open a volume", err)
	}
	defer func() { _ = unix.Close(fd) }()
	config := &unix.LoopConfig{Fd: uint32(fd), Size: blockBytes, Info: unix.LoopInfo64{Flags: unix.LO_FLAGS_AUTOCLEAR}}
	for tries := 1000; ; tries-- { // another process may take a device between the two calls
		number, err := unix.IoctlRetInt(int(control.Fd()), unix.LOOP_CTL_GET_FREE)
		if err != nil {
			return nil, os.NewSyscallError("find a loop device", err)
		}
		device, err := os.OpenFile(fmt.Sprint("/dev/loop", number), os.O_RDWR, 0)
		if err == nil {
			if err = unix.IoctlLoopConfigure(int(device.Fd()), config); err == nil {
				return device, nil
			}
			err = errors.Join(os.NewSyscallError("set up a loop device", err), device.Close())
		}
		if tries == 0 || !errors.Is(err, unix.EBUSY) && !errors.Is(err, unix.ENXIO) {
			return nil, unsupportedIfDenied(err)
		}
	}
}

func unsupportedIfDenied(err error) error {
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, os.ErrPermission) {
		return fmt.Errorf("%w: %w", ErrUnsupported, err)
	}
	return err
}

// format takes nothing from the machine's settings, and fixes the seed that orders directories.
func format(device *os.File) error {
	program, err := exec.LookPath("mkfs.ext4")
	if err != nil {
		program = "/sbin/mkfs.ext4"
	}
	command := exec.Command(program, "-qF", "-b4096", "-I256", "-i16384", "-m0", "-Tdefault",
		"-Onone,sparse_super2,filetype,dir_index,ext_attr,extent,large_file,huge_file,flex_bg,uninit_bg,dir_nlink,"+
			"extra_isize,large_dir",
		"-Elazy_itable_init,nodiscard,num_backup_sb=0,hash_seed=00000000-0000-4000-8000-000000000001",
		device.Name())
	command.Env, command.ExtraFiles = []string{"MKE2FS_CONFIG=/proc/absent"}, []*os.File{device}
	if said, err := command.CombinedOutput(); err != nil {
		return unsupportedIfDenied(fmt.Errorf("%w: %s", err, bytes.TrimSpace(said)))
	}
	return nil
}

// Mount returns the root of a new file system that is mounted nowhere yet.
func Mount(kind, options string) (*os.File, error) {
	fd, err := unix.Fsopen(kind, unix.FSOPEN_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("open "+kind, err)
	}
	defer func() { _ = unix.Close(fd) }()
	for option := range strings.SplitSeq(options, ",") {
		if name, value, valued := strings.Cut(option, "="); valued {
			err = unix.FsconfigSetString(fd, name, value)
		} else {
			err = unix.FsconfigSetFlag(fd, name)
		}
		if err != nil {
			return nil, os.NewSyscallError("configure "+kind, err)
		}
	}
	if err = unix.FsconfigCreate(fd); err == nil {
		var root int
		if root, err = unix.Fsmount(fd, unix.FSMOUNT_CLOEXEC, unix.MOUNT_ATTR_NOSUID|unix.MOUNT_ATTR_NODEV); err == nil {
			return os.NewFile(uintptr(root), kind), nil
		}
	}
	return nil, os.NewSyscallError("mount "+kind, err)
}

func pathOf(file *os.File) string { return fmt.Sprint("/proc/self/fd/", file.Fd()) }

// Done is closed when the server has ended. Err has the last word.
func (v *Volume) Done() <-chan struct{} { return v.ended }

// Err fails if a read or a write may have failed by now. All that came of the files is then void.
func (v *Volume) Err() error {
	err := unix.Fstatfs(int(v.served.Fd()), new(unix.Statfs_t)) // which only a living server answers
	if errors.Is(err, unix.ENOTCONN) || errors.Is(err, unix.ECONNABORTED) {
		<-v.ended
		err = v.reason
	}
	if err != nil {
		return fmt.Errorf("the builder's disk did not keep the step's files: %w", err)
	}
	return nil
}

// Close lets the server end with the mount. Err may not follow it.
func (v *Volume) Close() { _ = v.served.Close() }
