package image

// The builders of one user on one machine share a snapshot, so that one scan
// and one set of watches serve them all. They meet at an abstract Unix socket.
// Whoever binds it scans, while the others wait in its backlog. Each is then
// handed the digest, the tripwire and the listening socket itself, and hands
// them on in turn. So a holder that is paused or dead holds up nobody.
//
// When the tripwire trips, the socket is shut down for all. A paused holder
// keeps its name bound, so there are several names, tried in order.

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
)

const (
	meetingPlaces = 16
	// A try can meet a scanner that does not listen yet, or a holder that is leaving.
	triesPerPlace = 8
	// scanPatience is how long to wait for a scan by another process, which may be paused.
	scanPatience = 15 * time.Second
	// maxSurveyBytes bounds what is handed on. With a larger survey, each process scans for itself.
	maxSurveyBytes = 32 << 10
	// exchange names what is handed on, so that other releases meet elsewhere.
	exchange = "exchange 3"
)

// A snapshot is the digest that the files have for as long as wire is intact.
type snapshot struct {
	survey
	wire     *tripwire
	listener *net.UnixListener // nil if the snapshot is not shared
}

// obtain gets a snapshot from another process, or else scans.
func obtain(ctx context.Context, options Options) (*snapshot, error) {
	// Equal paths mean the same files only within one mount namespace, and under the same mounts.
	namespace, err := os.Readlink("/proc/self/ns/mnt")
	if err != nil {
		return nil, err
	}
	on := footing{paths: options.Paths}
	if on.mounts, err = Mounts(options.Paths); err != nil {
		return nil, err
	}
	if on.roots, err = remoteRoots(options.Paths); err != nil {
		return nil, err
	}
	key := content.Sum(fmt.Appendf(nil, "%s %s %d %d %s %s %s", format, exchange, ownUser, ownGroups, namespace, on.mounts.digest, strings.Join(options.Paths, "\x00")))

	var listener *net.UnixListener
	for try := 0; try < meetingPlaces*triesPerPlace && ctx.Err() == nil && on.holds(); try++ {
		address := &net.UnixAddr{Net: "unix", Name: fmt.Sprintf("@quarry-image-%x-%d", key[:16], try/triesPerPlace)}
		if listener, err = net.ListenUnix("unix", address); err == nil {
			break
		}
		switch s, err := receive(ctx, address, on); {
		case err == nil && s.wire.intact():
			return s, nil
		case err == nil:
			s.close()
		case errors.Is(err, os.ErrDeadlineExceeded):
			try += triesPerPlace - 1 - try%triesPerPlace
		default:
			time.Sleep(time.Millisecond)
		}
	}
	s := &snapshot{listener: listener}
	for _, crowded := range []bool{false, true} {
		if s.wire, err = newTripwire(on); err != nil {
			break
		}
		s.wire.crowded = crowded
		if s.survey, err = scan(ctx, options, s.wire); !errors.Is(err, errCannotWatch) {
			break
		}
		s.wire.close() // which gives back all watches: the directories alone may yet get theirs
	}
	if err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

// hold hands the snapshot to all who ask, until it is out of date or ctx ends.
func (s *snapshot) hold(ctx context.Context) {
	if s.listener != nil {
		go s.serve()
	}
	defer context.AfterFunc(ctx, func() { release(s.wire.file) })()
	s.wire.wait()
	if s.listener != nil && ctx.Err() == nil {
		_ = withDescriptor(s.listener, func(fd int) error { return unix.Shutdown(fd, unix.SHUT_RDWR) })
	}
}

func (s *snapshot) close() {
	if s.listener != nil {
		release(s.listener)
	}
	if s.wire != nil {
		s.wire.close()
	}
}

func (s *snapshot) serve() {
	for {
		conn, err := s.listener.AcceptUnix()
		if err != nil {
			return
		}
		if checkPeer(conn) == nil {
			// If this fails, the other side scans for itself.
			_ = withDescriptor(s.listener, func(listener int) error {
				return withDescriptor(s.wire.file, func(wire int) error {
					return withDescriptor(s.wire.claims, func(claims int) error {
						_, _, err := conn.WriteMsgUnix(s.encode(), unix.UnixRights(wire, claims, listener), nil)
						return err
					})
				})
			})
		}
		release(conn)
	}
}

// A header is the part of a handed snapshot that has a fixed size. The paths follow it.
type header struct {
	Digest, RemoteStamps, AllStamps content.Digest
	Files                           int64
	Crowded                         bool
}

func (s *snapshot) encode() []byte {
	fixed := header{s.digest, s.wire.remote.stamps, s.wire.all.stamps, s.wire.all.count, s.wire.crowded}
	message, _ := binary.Append(nil, binary.LittleEndian, fixed) // fails only for other types
	return append(message, s.newest+"\x00"+s.unlisted+"\n"...)
}

func receive(ctx context.Context, address *net.UnixAddr, on footing) (*snapshot, error) {
	conn, err := net.DialUnix("unix", nil, address)
	if err != nil {
		return nil, err
	}
	defer release(conn)
	defer context.AfterFunc(ctx, func() { release(conn) })()
	if err := errors.Join(checkPeer(conn), conn.SetDeadline(time.Now().Add(scanPatience))); err != nil {
		return nil, err
	}

	s := new(snapshot)
	message, rights := make([]byte, maxSurveyBytes), make([]byte, unix.CmsgSpace(3*4))
	length, rightsLength, _, _, err := conn.ReadMsgUnix(message, rights)
	if err != nil {
		return nil, err
	}
	var fds []int
	if messages, _ := unix.ParseSocketControlMessage(rights[:rightsLength]); len(messages) == 1 {
		fds, _ = unix.ParseUnixRights(&messages[0])
	}
	var fixed header
	fixedLength, err := binary.Decode(message[:length], binary.LittleEndian, &fixed)
	newest, rest, _ := strings.Cut(string(message[fixedLength:length]), "\x00")
	unlisted, whole := strings.CutSuffix(rest, "\n")
	if err != nil || !whole || length == len(message) || len(fds) != 3 {
		for _, fd := range fds {
			_ = unix.Close(fd)
		}
		return nil, io.ErrUnexpectedEOF
	}
	s.survey = survey{fixed.Digest, newest, unlisted}
	socket := os.NewFile(uintptr(fds[2]), "listener")
	defer release(socket)
	if s.wire, err = adoptTripwire(fds[0], fds[1], on); err != nil {
		return nil, err
	}
	s.wire.remote.stamps, s.wire.all.stamps, s.wire.all.count, s.wire.crowded = fixed.RemoteStamps, fixed.AllStamps, fixed.Files, fixed.Crowded
	if listener, err := net.FileListener(socket); err == nil {
		s.listener, _ = listener.(*net.UnixListener)
	}
	return s, nil
}

// checkPeer refuses other users: anyone can bind or reach an abstract socket.
func checkPeer(conn *net.UnixConn) error {
	return withDescriptor(conn, func(fd int) error {
		peer, err := unix.GetsockoptUcred(fd, unix.SOL_SOCKET, unix.SO_PEERCRED)
		if err == nil && int(peer.Uid) != os.Geteuid() {
			err = os.ErrPermission
		}
		return err
	})
}

// withDescriptor keeps c open during use, and leaves it non-blocking.
func withDescriptor(c syscall.Conn, use func(fd int) error) error {
	raw, err := c.SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(fd uintptr) { err = use(int(fd)) })
	return errors.Join(closed, err)
}

// release closes something whose failure to close loses nothing.
func release(c io.Closer) { _ = c.Close() }
