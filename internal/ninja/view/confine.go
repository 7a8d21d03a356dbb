package view

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// newestLandlock is the last version whose rights a view uses. Tests lower it.
var newestLandlock uintptr = 9

// confine closes to the calling thread, and all that it starts, the ways out that mounts and namespaces leave.
func confine(readable, writable []string, landlock uintptr) error {
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return os.NewSyscallError("set no_new_privs", err)
	}
	return errors.Join(restrictFiles(readable, writable, landlock), restrictCalls(), dropCapabilities())
}

// dropCapabilities leaves root its rights over files and over its own processes, and others none.
// Under no_new_privs no program gets the rest back, so the mounts stay as they are.
func dropCapabilities() error {
	var sets [2]unix.CapUserData
	if os.Geteuid() == 0 {
		const kept = 1<<unix.CAP_CHOWN | 1<<unix.CAP_DAC_OVERRIDE | 1<<unix.CAP_FOWNER | 1<<unix.CAP_FSETID |
			1<<unix.CAP_KILL | 1<<unix.CAP_SETGID | 1<<unix.CAP_SETUID
		sets[0] = unix.CapUserData{Effective: kept, Permitted: kept}
	}
	header := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}
	return os.NewSyscallError("drop capabilities", unix.Capset(&header, &sets[0]))
}

// The versions of Landlock that a view tells apart. The first forbids every move between directories.
const landlockWithMoves, landlockWithSockets = 2, 9

// landlockVersion returns the kernel's, or newest if that is lower. It is 0 without Landlock.
func landlockVersion(newest uintptr) uintptr {
	version, _, errno := unix.Syscall(unix.SYS_LANDLOCK_CREATE_RULESET, 0, 0, unix.LANDLOCK_CREATE_RULESET_VERSION)
	if errno != 0 {
		return 0
	}
	return min(version, newest)
}

// restrictFiles has Landlock refuse what a read-only mount allows: opening a FIFO, and connecting to a socket.
func restrictFiles(readable, writable []string, version uintptr) error {
	if version < landlockWithMoves {
		return errors.New("it takes Linux 5.19 with Landlock turned on")
	}
	const read, write = unix.LANDLOCK_ACCESS_FS_READ_FILE, unix.LANDLOCK_ACCESS_FS_WRITE_FILE
	var rules unix.LandlockRulesetAttr
	rules.Handled_access_fs = read | write | unix.LANDLOCK_ACCESS_FS_REFER
	if version >= landlockWithSockets {
		rules.Handled_access_fs |= unix.LANDLOCK_ACCESS_FS_RESOLVE_UNIX
	}
	size := unsafe.Sizeof(rules)
	set, _, errno := unix.Syscall(unix.SYS_LANDLOCK_CREATE_RULESET, uintptr(unsafe.Pointer(&rules)), size, 0)
	if errno != 0 {
		return os.NewSyscallError("make Landlock's rules", errno)
	}
	defer unix.Close(int(set))
	allowed := map[uint64][]string{read: readable, read | write: devices, rules.Handled_access_fs: writable}
	for rights, places := range allowed {
		for _, at := range places {
			if err := allow(set, at, rights); err != nil && !errors.Is(err, unix.ENOENT) {
				return err
			}
		}
	}
	if _, _, errno := unix.Syscall(unix.SYS_LANDLOCK_RESTRICT_SELF, set, 0, 0); errno != 0 {
		return os.NewSyscallError("apply Landlock's rules", errno)
	}
	return nil
}

func allow(set uintptr, at string, rights uint64) error {
	fd, err := unix.Open(at, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("open %s: %w", at, err)
	}
	defer unix.Close(fd)
	rule := unix.LandlockPathBeneathAttr{Allowed_access: rights, Parent_fd: int32(fd)}
	const kind = unix.LANDLOCK_RULE_PATH_BENEATH
	_, _, errno := unix.Syscall6(unix.SYS_LANDLOCK_ADD_RULE, set, kind, uintptr(unsafe.Pointer(&rule)), 0, 0, 0)
	if errno != 0 {
		return fmt.Errorf("let Landlock allow %s: %w", at, errno)
	}
	return nil
}

var nativeArchitecture = map[string]uint32{
	"amd64": unix.AUDIT_ARCH_X86_64, "arm64": unix.AUDIT_ARCH_AARCH64,
}[runtime.GOARCH]

// restrictCalls has seccomp refuse what no namespace divides: the user's keyrings, and a virtual machine's host.
// The tracer cannot read the socket calls of a 32-bit program. It may make a socket, which is noticed, but use none.
func restrictCalls() error {
	const number, architecture, firstArgument = 0, 4, 16 // offsets in struct seccomp_data
	load := func(offset uint32) unix.SockFilter {
		return unix.SockFilter{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: offset}
	}
	is := func(value uint32, ifSo, ifNot uint8) unix.SockFilter {
		return unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ, K: value, Jt: ifSo, Jf: ifNot}
	}
	pass := unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW}
	refuse := unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ERRNO | uint32(unix.ENOSYS)}
	var filter []unix.SockFilter
	add := func(kind uint32, refused []uint32, rest ...unix.SockFilter) {
		part := []unix.SockFilter{load(number)}
		for _, call := range refused {
			part = append(part, is(call, 0, 1), refuse)
		}
		part = append(append(part, rest...), pass)
		filter = append(append(filter, load(architecture), is(kind, 0, uint8(len(part)))), part...)
	}
	const x32Calls = 1 << 30
	add(nativeArchitecture, []uint32{unix.SYS_ADD_KEY, unix.SYS_REQUEST_KEY, unix.SYS_KEYCTL},
		unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JGE, K: x32Calls, Jf: 1}, refuse,
		is(unix.SYS_SOCKET, 0, 3), load(firstArgument), is(unix.AF_VSOCK, 0, 1), refuse)
	const addKey, requestKey, keyctl, sendmmsg, connect, sendto, sendmsg = 286, 287, 288, 345, 362, 369, 370
	const socketcall, makeOne, makePair = 102, 1, 8
	add(unix.AUDIT_ARCH_I386, []uint32{addKey, requestKey, keyctl, sendmmsg, connect, sendto, sendmsg},
		is(socketcall, 0, 4), load(firstArgument), is(makeOne, 2, 0), is(makePair, 1, 0), refuse)
	filter = append(filter, refuse)
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	const mode, flags = unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, mode, flags, uintptr(unsafe.Pointer(&program))); errno != 0 {
		return os.NewSyscallError("install a seccomp filter", errno)
	}
	return nil
}
