package tracer

// This file is for Quarry's own helper inside a step, which walks the whole tree to learn what a command has changed.
// The command's calls are in the Report, so the walk would add only files that the result does not depend on.

import (
	"encoding/binary"
	"io/fs"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

func passed(fd int) uintptr { return Pass<<32 | uintptr(uint32(fd)) }

// OpenUnseen opens a path that passes through no link, and leaves that out of the step's Report.
// Nothing that the caller learns of an untouched input may reach the step's result.
func OpenUnseen(path string, flags int) (*os.File, error) {
	name, err := unix.BytePtrFromString(path)
	how := unix.OpenHow{Flags: uint64(flags | unix.O_CLOEXEC | unix.O_NOFOLLOW), Resolve: unix.RESOLVE_NO_SYMLINKS}
	for err == nil {
		fd, _, errno := unix.Syscall6(unix.SYS_OPENAT2, passed(unix.AT_FDCWD), uintptr(unsafe.Pointer(name)),
			uintptr(unsafe.Pointer(&how)), unix.SizeofOpenHow, 0, 0)
		if errno == 0 {
			return os.NewFile(fd, path), nil
		} else if errno != unix.EINTR {
			err = errno
		}
	}
	return nil, &fs.PathError{Op: "open", Path: path, Err: err}
}

// ListUnseen is like OpenUnseen. It returns the names in a directory, each with its type, such as unix.DT_REG.
func ListUnseen(path string) (map[string]uint8, error) {
	dir, err := OpenUnseen(path, unix.O_DIRECTORY)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	const length, kind, name = 16, 18, 19 // offsets in struct linux_dirent64
	entries, buffer := map[string]uint8{}, make([]byte, 16<<10)
	for {
		n, _, errno := unix.Syscall(unix.SYS_GETDENTS64, passed(int(dir.Fd())),
			uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
		switch {
		case errno == unix.EINTR:
			continue
		case errno != 0:
			return nil, &fs.PathError{Op: "list", Path: path, Err: errno}
		case n == 0:
			delete(entries, ".")
			delete(entries, "..")
			return entries, nil
		}
		for rest := buffer[:n]; len(rest) > 0; rest = rest[binary.NativeEndian.Uint16(rest[length:]):] {
			entries[unix.ByteSliceToString(rest[name:])] = rest[kind]
		}
	}
}
