package volume

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// A device is a FUSE file system of one file, which only a loop device uses, and so only in whole blocks.
type device struct {
	fuse.RawFileSystem
	*blocks
}

func (d device) Read(_ cancel, in *fuse.ReadIn, data []byte) (fuse.ReadResult, fuse.Status) {
	d.read(data[:in.Size], in.Offset)
	return fuse.ReadResultData(data[:in.Size]), fuse.OK
}

func (d device) Write(_ cancel, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	d.write(data, in.Offset)
	return uint32(len(data)), fuse.OK
}

// Fallocate is how a loop device discards blocks, or fills them with zeros.
func (d device) Fallocate(_ cancel, in *fuse.FallocateIn) fuse.Status {
	d.discard(in.Offset, in.Length)
	return fuse.OK
}

func (d device) GetAttr(_ cancel, _ *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	*out = fuse.AttrOut{Attr: fuse.Attr{Mode: unix.S_IFREG | 0o600, Nlink: 1, Size: d.size}}
	return fuse.OK
}

// Open asks for no cache, since the layers above and below have one each.
func (device) Open(_ cancel, _ *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	out.OpenFlags = fuse.FOPEN_DIRECT_IO | fuse.FOPEN_NOFLUSH
	return fuse.OK
}

func (d device) StatFs(_ cancel, _ *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	return d.describe(out)
}

// mountExt4 makes a file system in a served device.
func mountExt4(served *os.File) (*os.File, error) {
	loop, err := attach(served)
	if err != nil {
		return nil, err
	}
	defer loop.Close()
	if err := format(loop); err != nil {
		return nil, err
	}
	mount, err := Mount("ext4", "discard,noinit_itable,nobarrier,source="+pathOf(loop))
	if errors.Is(err, unix.ENODEV) {
		err = fmt.Errorf("%w: %w", ErrUnsupported, err)
	}
	return mount, err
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
	if err := unix.Fstat(fd, new(unix.Stat_t)); err != nil { // older kernels take the size that they last heard of
		return nil, os.NewSyscallError("examine a volume", err)
	}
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
