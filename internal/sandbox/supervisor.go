package sandbox

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/intruders"
	"github.com/quarrylabs/quarry/internal/sandbox/lookups"
	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
	"github.com/quarrylabs/quarry/internal/sandbox/volume"
)

const (
	supervisorName = "quarry-sandbox"
	controlFD      = 3
	programFD      = 4
)

// Main is the first call in main and in TestMain. If this process was started
// as a supervisor or for a volume, Main serves as one and exits. Otherwise it returns.
func Main() {
	volume.Main()
	if len(os.Args) != 1 || os.Args[0] != supervisorName || os.Getpid() != 1 {
		return
	}
	err := supervise()
	// The kernel would end the namespace's processes only after the last thread, which may be taking a pulse.
	_ = unix.Kill(-1, unix.SIGKILL)
	if err != nil {
		slog.Error("the sandbox's supervisor failed", "error", err)
		os.Exit(1)
	}
	os.Exit(0)
}

// A supervisor is PID 1 of a namespace that holds every step, so none outlives it.
type supervisor struct {
	settings
	live        []liveMount // in order. There are none with FUSE
	canListen   bool
	stepsMemory stepsMemory
	machine     machineUse
	processors  processors
	log         *lookups.Log // nil unless guarded
	sleepProbe  intruders.SleepProbe
	ownPeak     atomic.Int64 // of memory, when it was last read
	pauses      pauseCounter
	views       *pulse
	swarms      swarms

	// These are apart, since one kind of look may be slow.
	stallDetector, tracers stallDetector
}

func supervise() error {
	closeDescriptors(programFD)
	control, err := openChannel(controlFD)
	if err != nil {
		return err
	}
	s := &supervisor{stepsMemory: stepsMemory{steps: map[*watchdog]int64{}}}
	if _, err := control.receive(&s.settings); err != nil {
		return err
	}
	files, err := s.isolate()
	if err != nil {
		return control.send(reply{Fault: newFault(err, true)})
	}
	// With the builder's copy of the FUSE connection the only one, its death ends every wait for it.
	err = control.send(reply{Namespace: namespaceOf("self", "pid")}, files...)
	closeDescriptors(files...)
	for err == nil || errors.Is(err, unix.EMFILE) { // then only that one jail fails
		var mark byte
		if files, err = control.receive(&mark); len(files) == 1 && mark == readAheadMark {
			go s.readAhead(files[0])
		} else if len(files) == 1 {
			go s.serve(files[0], nil)
		} else if len(files) == 2 {
			go s.serve(files[0], os.NewFile(uintptr(files[1]), "volume"))
		} else {
			closeDescriptors(files...)
		}
	}
	if errors.Is(err, io.EOF) || errors.Is(err, unix.ECONNRESET) {
		return nil
	}
	return err
}

// isolate sets up, once, all that steps inherit. It returns the shelf, and the FUSE connection if there is one.
func (s *supervisor) isolate() (files []int, err error) {
	unix.Umask(Umask)
	// An ignored signal stays ignored across exec, as under nohup. A handled one is reset.
	signal.Notify(make(chan os.Signal, 1), unix.SIGHUP, unix.SIGINT, unix.SIGTSTP, unix.SIGTTIN, unix.SIGTTOU)
	if err := errors.Join(dropTerminal(), fixLimits(s.Guarded)); err != nil {
		return nil, err
	}
	if s.Guarded {
		s.log = lookups.New(s.Kernel, namespaceOf("self", "pid"), tracer.Logged())
		s.sleepProbe = intruders.OpenSleepProbe(s.Sleeps)
	}
	if files, err = s.enterRoot(); err != nil {
		return nil, err
	}
	served, err := os.OpenFile(servedDir, unix.O_PATH, 0)
	if err != nil {
		return nil, err
	}
	s.views = &pulse{mount: served, late: lateForViews}
	s.stallDetector.afterLooks = s.views.ask
	if s.pauses, err = newPauseCounter(); err != nil {
		return nil, err
	}
	if err := prepareUsers(s.Guarded); err != nil {
		return nil, err
	}
	if err := errors.Join(unix.Sethostname([]byte(Hostname)), unix.Setdomainname([]byte("(none)"))); err != nil {
		return nil, fmt.Errorf("set the host name: %w", err)
	}
	if err := restrictSystemCalls(); err != nil {
		return nil, err
	}
	s.canListen = tracer.CanListen()
	return files, nil
}

// dropTerminal keeps steps from opening the builder's as /dev/tty.
func dropTerminal() error {
	fd, err := unix.Open("/dev/tty", unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil // it has none
	}
	defer closeDescriptors(fd)
	return os.NewSyscallError("give up the terminal", unix.IoctlSetInt(fd, unix.TIOCNOTTY, 0))
}

var kernelVersion = sync.OnceValues(func() (major, minor int) {
	var name unix.Utsname
	_ = unix.Uname(&name)
	_, _ = fmt.Sscanf(unix.ByteSliceToString(name.Release[:]), "%d.%d", &major, &minor) // or else it is taken to be old
	return major, minor
})

func kernelIsAtLeast(wantMajor, wantMinor int) bool {
	major, minor := kernelVersion()
	return major > wantMajor || major == wantMajor && minor >= wantMinor
}
