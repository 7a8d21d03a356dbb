package sandbox

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
)

const (
	supervisorName = "quarry-sandbox"
	controlFD      = 3
	programFD      = 4
	maxConfigBytes = 64 << 10
)

// Main is the first call in main and in TestMain. If this process was started
// as a supervisor, Main serves as one and exits. Otherwise it returns.
func Main() {
	if len(os.Args) != 1 || os.Args[0] != supervisorName || os.Getpid() != 1 {
		return
	}
	if err := supervise(); err != nil {
		slog.Error("the sandbox's supervisor failed", "error", err)
		os.Exit(1)
	}
	os.Exit(0)
}

// A supervisor is PID 1 of a namespace that holds every step, so none outlives it.
type supervisor struct {
	limits     Limits
	reservable int64
	canListen  bool
	machine    machineUse
	idle       idleCells
	tracers    tracers
	pauses     *pauseCounter
}

func supervise() error {
	closeDescriptors(programFD)
	socket := os.NewFile(controlFD, "control")
	defer release(socket)
	control, err := unixConn(socket)
	if err != nil {
		return err
	}
	var config Config
	if err := json.NewDecoder(bufio.NewReaderSize(control, maxConfigBytes)).Decode(&config); err != nil {
		return err
	}
	pauses, err := newPauseCounter()
	if err == nil {
		err = isolate(config)
	}
	if err != nil {
		return json.NewEncoder(control).Encode(reply{Fault: newFault(err, true)})
	}
	if err := json.NewEncoder(control).Encode(reply{}); err != nil {
		return err
	}

	s := &supervisor{limits: config.Limits, reservable: config.Reservable, canListen: tracer.CanListen(), pauses: pauses}
	var steps sync.WaitGroup
	for {
		fds, err := receiveDescriptors(control)
		switch {
		case errors.Is(err, io.EOF) || errors.Is(err, unix.ECONNRESET):
			steps.Wait()
			return nil
		case err != nil:
			return err
		case len(fds) == 2:
			steps.Go(func() { s.serve(os.NewFile(uintptr(fds[0]), "step"), fds[1]) })
		default: // out of descriptors: this one call fails
			closeDescriptors(fds...)
		}
	}
}

func receiveDescriptors(control *net.UnixConn) ([]int, error) {
	rights := make([]byte, unix.CmsgSpace(2*4))
	_, length, _, _, err := control.ReadMsgUnix(make([]byte, 1), rights)
	if err != nil {
		return nil, err
	}
	return parseDescriptors(rights[:length])
}

func parseDescriptors(rights []byte) ([]int, error) {
	messages, err := unix.ParseSocketControlMessage(rights)
	if err != nil || len(messages) == 0 {
		return nil, err
	}
	return unix.ParseUnixRights(&messages[0])
}

// isolate sets up, once, all that steps inherit.
func isolate(config Config) error {
	unix.Umask(Umask)
	// An ignored signal stays ignored across exec, as under nohup. A handled one is reset.
	signal.Notify(make(chan os.Signal, 1), unix.SIGHUP, unix.SIGINT, unix.SIGTSTP, unix.SIGTTIN, unix.SIGTTOU)
	if err := dropHandlers(); err != nil {
		return err
	}
	if err := enterRoot(config); err != nil {
		return err
	}
	if err := errors.Join(unix.Sethostname([]byte(Hostname)), unix.Setdomainname([]byte("(none)"))); err != nil {
		return fmt.Errorf("set the host name: %w", err)
	}
	if err := fixLimits(); err != nil {
		return err
	}
	return restrictSystemCalls()
}

func kernelIsAtLeast(wantMajor, wantMinor int) bool {
	var name unix.Utsname
	var major, minor int
	if unix.Uname(&name) != nil {
		return false
	}
	_, err := fmt.Sscanf(unix.ByteSliceToString(name.Release[:]), "%d.%d", &major, &minor)
	return err == nil && (major > wantMajor || major == wantMajor && minor >= wantMinor)
}
