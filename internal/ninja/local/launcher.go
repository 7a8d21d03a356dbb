package local

// An observed command is started by a launcher, which is this program under another name. One thread
// of the launcher puts itself under the tracer's filter and starts the shell, and another sends the
// filter's listener to the client. The filter cannot be shed, and its calls fail once nobody listens.
// So the launcher stays for as long as any process of the command does, and listens once the client has left.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
)

const (
	launcherName = "quarry-launcher"
	requiredFlag = "-required" // as its first argument
	launcherFD   = 3           // its socket, on which it sends the listener, and then how the shell ended
)

// Main must come first in a program that observes commands. It returns unless this process is a launcher.
func Main() {
	if os.Args[0] != launcherName {
		return
	}
	if err := launch(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "quarry: start the command:", err)
		os.Exit(1)
	}
	os.Exit(0)
}

// IsObserved reports whether this process is part of a command that is being observed.
func IsObserved() bool {
	for pid := range Ancestors {
		if line, _ := os.ReadFile("/proc/" + pid + "/cmdline"); strings.HasPrefix(string(line), launcherName+"\x00") { // it may have ended
			return true
		}
	}
	return false
}

// Ancestors yields the ids of this process's parent, its parent, and so on.
func Ancestors(yield func(pid string) bool) {
	for pid := strconv.Itoa(os.Getppid()); pid != "" && yield(pid); {
		status, _ := os.ReadFile("/proc/" + pid + "/status") // the first process has the parent 0
		_, parent, _ := strings.Cut(string(status), "\nPPid:\t")
		pid, _, _ = strings.Cut(parent, "\n")
	}
}

func launch(argv []string) error {
	unix.CloseOnExec(launcherFD)
	required := argv[0] == requiredFlag
	if required {
		argv = argv[1:]
	}
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return err
	}
	signals := make(chan os.Signal, 1)
	for _, ending := range []os.Signal{unix.SIGTERM, unix.SIGINT, unix.SIGHUP} {
		if !signal.Ignored(ending) {
			signal.Notify(signals, ending)
		}
	}
	listeners, sent, started := make(chan int), make(chan struct{}), make(chan error)
	var shell int
	var ended atomic.Bool
	go func() {
		runtime.LockOSThread()
		listeners <- installFilter()
		<-sent
		var err error
		shell, err = syscall.ForkExec(argv[0], argv, &syscall.ProcAttr{Env: os.Environ(), Files: []uintptr{0, 1, 2}})
		started <- err
		select {}
	}()
	listener := <-listeners
	var rights []byte
	if listener >= 0 {
		rights = unix.UnixRights(listener)
	}
	if err := unix.Sendmsg(launcherFD, []byte{0}, rights, nil, unix.MSG_NOSIGNAL); err != nil {
		return err
	} else if required && listener < 0 {
		return errors.New(Unobservable)
	}
	go func() {
		for _, err := unix.Read(launcherFD, make([]byte, 1)); err == unix.EINTR; { // it returns when the client has left
			_, err = unix.Read(launcherFD, make([]byte, 1))
		}
		if !ended.Load() { // the client was killed, perhaps with a call in hand that nobody else can answer
			_ = unix.Kill(-os.Getpid(), unix.SIGKILL) // in the console pool there is no such group
			os.Exit(1)
		} else if listener >= 0 {
			_ = tracer.Release(listener)
		}
	}()
	// Until the shell has started, its calls wait for the client, and may hold up Go's scheduler and so the goroutine above.
	if err := dieWithClient(); err != nil {
		return err
	}
	close(sent)
	if err := <-started; err != nil {
		return err
	}
	if _, err := unix.FcntlInt(launcherFD, unix.F_SETFL, 0); err != nil { // what the shell leaves running outlives the client
		return err
	}
	go func() {
		for received := range signals {
			if received == unix.SIGTERM { // the others come from the terminal, to the shell as well
				_ = unix.Kill(shell, unix.SIGTERM)
			}
		}
	}()
	_, _, _ = os.Stdin.Close(), os.Stdout.Close(), os.Stderr.Close()
	reap(shell, &ended)
	return nil
}

// dieWithClient has the kernel kill this process group when the client's end of the socket closes, until O_ASYNC is cleared.
func dieWithClient() error {
	if unix.Getpgrp() != os.Getpid() { // in the console pool
		return nil
	}
	for _, setting := range [][2]int{{unix.F_SETOWN, -os.Getpid()}, {unix.F_SETSIG, int(unix.SIGKILL)}, {unix.F_SETFL, unix.O_ASYNC}} {
		if _, err := unix.FcntlInt(launcherFD, setting[0], setting[1]); err != nil {
			return err
		}
	}
	if _, _, err := unix.Recvfrom(launcherFD, make([]byte, 1), unix.MSG_DONTWAIT); err == nil {
		return errors.New("the client has left")
	}
	return nil
}

// installFilter returns -1 if the kernel refuses, as it does under another filter that has a listener.
func installFilter() int {
	filter := tracer.WatchFilter()
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW | unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV
	install := func(flags uintptr) (uintptr, unix.Errno) {
		listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
		return listener, errno
	}
	for _, flags := range []uintptr{flags, flags &^ unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV} { // which Linux 5.19 brought
		listener, errno := install(flags)
		if errno == unix.EACCES && unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == nil {
			listener, errno = install(flags)
		}
		if errno == 0 {
			return int(listener)
		}
	}
	return -1
}

// reap tells the client the shell's status, and whether it left processes. It returns when there are none.
func reap(shell int, ended *atomic.Bool) {
	for {
		var status unix.WaitStatus
		pid, err := unix.Wait4(-1, &status, 0, nil)
		if err == unix.ECHILD {
			return
		} else if pid != shell {
			continue
		}
		for pid > 0 {
			pid, err = unix.Wait4(-1, nil, unix.WNOHANG, nil)
		}
		ended.Store(true)
		ending := binary.NativeEndian.AppendUint32(nil, uint32(status))
		if err != unix.ECHILD {
			ending = append(ending, 1)
		}
		_ = unix.Sendmsg(launcherFD, ending, nil, nil, unix.MSG_NOSIGNAL) // the client may have left
	}
}

// runObserved has a launcher run process. It calls started once that has its descriptors, and drain to wait for its output.
func runObserved(process *exec.Cmd, o *Observation, started, drain func()) error {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		started()
		return err
	}
	socket, theirs := pair[0], os.NewFile(uintptr(pair[1]), "launcher")
	defer unix.Close(socket)
	if o.Required {
		process.Args = append([]string{requiredFlag}, process.Args...)
	}
	process.Path, process.Args, process.ExtraFiles = "/proc/self/exe", append([]string{launcherName}, process.Args...), []*os.File{theirs}
	err = errors.Join(process.Start(), theirs.Close())
	if started(); err != nil {
		return err
	}
	ended := make(chan error, 1)
	go func() { ended <- process.Wait() }()
	stop, err := o.watch(socket)
	if err != nil {
		return errors.Join(err, process.Cancel())
	}
	drain()
	ending, _, err := Receive(socket)
	if err := errors.Join(err, stop()); err != nil {
		return err
	}
	const statusBytes = 4
	if len(ending) > statusBytes {
		o.doubt("it leaves a process running")
	} else if err := <-ended; len(ending) == 0 {
		return fmt.Errorf("its launcher ended first: %w", err)
	}
	switch status := unix.WaitStatus(binary.NativeEndian.Uint32(ending)); {
	case status.Signaled():
		return fmt.Errorf("signal: %v", status.Signal())
	case status.ExitStatus() != 0:
		return fmt.Errorf("exit status %d", status.ExitStatus())
	}
	return nil
}

// watch serves the listener that comes over socket, until stop is called.
func (o *Observation) watch(socket int) (stop func() error, _ error) {
	_, listener, err := Receive(socket)
	if listener < 0 {
		o.doubt(Unobservable)
		return func() error { return nil }, err
	}
	event, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil {
		return nil, errors.Join(err, unix.Close(listener))
	}
	watched := make(chan error)
	go func() {
		unsure, err := tracer.Watch(listener, event, func(access tracer.Access, use tracer.Use) unix.Errno {
			if o.see(access, use); o.Refusal == nil {
				return 0
			}
			return o.Refusal(access)
		})
		if o.doubt(unsure); err != nil {
			o.abort()
		}
		watched <- err
	}()
	return func() error {
		_, err := unix.Write(event, binary.NativeEndian.AppendUint64(nil, 1))
		return errors.Join(err, <-watched, unix.Close(event))
	}, nil
}

// Receive returns a message, which is empty at the end, and the descriptor that came with it or -1.
func Receive(socket int) (message []byte, fd int, _ error) {
	message, control := make([]byte, 8), make([]byte, unix.CmsgSpace(4))
	for {
		n, controlBytes, _, _, err := unix.Recvmsg(socket, message, control, unix.MSG_CMSG_CLOEXEC)
		if err == unix.EINTR {
			continue
		} else if err != nil || controlBytes == 0 {
			return message[:max(n, 0)], -1, err
		}
		return message[:n], int(int32(binary.NativeEndian.Uint32(control[unix.CmsgLen(0):]))), nil
	}
}
