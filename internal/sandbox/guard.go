package sandbox

// A guarded supervisor is root on the machine, which gives its overlays file handles and lets the kernel count signals.
// Each step's main process enters a user namespace where root is root and UserID is hostID, and becomes that user.

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/intruders"
	"github.com/quarrylabs/quarry/internal/sandbox/seams"
	"github.com/quarrylabs/quarry/internal/sandbox/waits"
)

// hostID is the user and the group of guarded steps on the machine. Neither systemd nor useradd hands it out.
const hostID = 0x7000_0000 + UserID

var neededCapabilities = []struct {
	bit  int
	name string
}{
	{unix.CAP_CHOWN, "CHOWN"}, {unix.CAP_DAC_OVERRIDE, "DAC_OVERRIDE"}, {unix.CAP_DAC_READ_SEARCH, "DAC_READ_SEARCH"},
	{unix.CAP_FOWNER, "FOWNER"}, {unix.CAP_FSETID, "FSETID"}, {unix.CAP_KILL, "KILL"}, {unix.CAP_SETGID, "SETGID"},
	{unix.CAP_SETUID, "SETUID"}, {unix.CAP_SETPCAP, "SETPCAP"}, {unix.CAP_NET_ADMIN, "NET_ADMIN"},
	{unix.CAP_SYS_CHROOT, "SYS_CHROOT"}, {unix.CAP_SYS_PTRACE, "SYS_PTRACE"}, {unix.CAP_SYS_ADMIN, "SYS_ADMIN"},
	{unix.CAP_MKNOD, "MKNOD"}, {unix.CAP_SETFCAP, "SETFCAP"},
}

// CanGuard returns nil if a Sandbox can be Guarded here, and otherwise all that this process lacks, as "it needs ...".
func CanGuard() error { return canGuardOn(runtime.GOARCH) }

func canGuardOn(processor string) error {
	var lacks []string
	if processor != "amd64" { // the programs of packages intruders, lookups and seams read its registers
		lacks = append(lacks, "an x86-64 processor")
	}
	if lack := lackedPrivilege(); lack != "" {
		lacks = append(lacks, lack)
	}
	if !kernelIsAtLeast(5, 18) {
		lacks = append(lacks, "Linux 5.18 or later")
	}
	if len(lacks) == 0 { // or else these fail for the same reason
		if device, err := os.OpenFile(fuseDevice, os.O_RDWR, 0); err != nil {
			lacks = append(lacks, fmt.Sprintf("FUSE (%v)", err))
		} else {
			release(device)
		}
		if err := waits.CheckClock(); err != nil {
			lacks = append(lacks, fmt.Sprintf("the offsets of its time namespace (%v)", err))
		}
		if _, err := intruders.Open(); err != nil {
			lacks = append(lacks, fmt.Sprintf("BPF, to count signals (%v)", err))
		} else if _, err := seams.Open(); err != nil {
			lacks = append(lacks, fmt.Sprintf("BPF, to follow system calls (%v)", err))
		}
	}
	if len(lacks) > 0 {
		return errors.New("it needs " + strings.Join(lacks, ", and "))
	}
	return nil
}

func lackedPrivilege() string {
	const firstUserNamespace = 0xeffffffd
	if os.Geteuid() != 0 {
		return "to run as root"
	} else if namespaceOf("self", "user") != firstUserNamespace {
		return "to be root on the machine, not only in a user namespace as in a rootless container"
	}
	var held [2]unix.CapUserData
	_ = unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &held[0]) // or else it holds none
	var missing []string
	for _, c := range neededCapabilities {
		if held[0].Effective&(1<<c.bit) == 0 {
			missing = append(missing, "CAP_"+c.name)
		}
	}
	return strings.Join(missing, ", ")
}

// namespaceOf returns the inode number of one of a process's namespaces, or zero.
func namespaceOf(process any, kind string) uint32 {
	var stat unix.Stat_t
	_ = unix.Stat(fmt.Sprint("/proc/", process, "/ns/", kind), &stat)
	return uint32(stat.Ino)
}

// prepareUsers readies the steps' user namespace, which unguarded is the supervisor's own.
// Otherwise it creates one, and mounts it at usersPath.
func prepareUsers(guarded bool) error {
	p := newPlan(unix.CLONE_VFORK | unix.CLONE_CLEAR_SIGHAND)
	defer p.pins.Unpin()
	if guarded {
		p.clone.flags |= unix.CLONE_NEWUSER | unix.CLONE_NEWNS
	}
	p.add(p.dropHandlers()...)
	// A process that has ended keeps its user namespace, whose maps can be written, until it is reaped.
	pid := clone(&p.clone, p.process, runMain)
	if pid < 0 {
		return fmt.Errorf("create a user namespace: %w", syscall.Errno(-pid))
	}
	defer func() { _, _ = unix.Wait4(pid, nil, 0, nil) }()
	if err := p.failure(); err != nil || !guarded {
		return err
	}
	process, ids := fmt.Sprint("/proc/", pid), fmt.Appendf(nil, "0 0 1\n%d %d 1\n", UserID, hostID)
	return errors.Join(os.WriteFile(process+"/uid_map", ids, 0), os.WriteFile(process+"/gid_map", ids, 0),
		os.NewSyscallError("mount", unix.Mount(process+"/ns/user", usersPath, "", unix.MS_BIND, "")))
}

// ownNewFiles gives the steps' user what a main process creates from here on. It keeps its capabilities.
func (p *plan) ownNewFiles() {
	const noSetuidFixup = 1 << 2
	p.add(
		newCall("keep capabilities", unix.SYS_PRCTL, unix.PR_SET_SECUREBITS, noSetuidFixup),
		newCall("", unix.SYS_SETFSGID, hostID), newCall("", unix.SYS_SETFSUID, hostID),
	)
}

// becomeStepUser follows the opening of usersPath.
func (p *plan) becomeStepUser() {
	p.add(
		newCall("enter the steps' user namespace", unix.SYS_SETNS, spareFD, unix.CLONE_NEWUSER),
		newCall("close that namespace", unix.SYS_CLOSE, spareFD),
		newCall("take the steps' group", unix.SYS_SETRESGID, GroupID, GroupID, GroupID),
		newCall("become the steps' user", unix.SYS_SETRESUID, UserID, UserID, UserID),
	)
}
