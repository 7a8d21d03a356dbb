package image

// The builders of one user on one machine share a snapshot, so that one scan
// and one set of watches serve them all. They meet at an abstract Unix socket.
// Whoever binds it scans, while the others wait in its backlog. Each is then
// handed the index, the tripwire and the listening socket itself, and hands
// them on in turn. So a holder that is paused or dead holds up nobody.
//
// When the tripwire trips, the socket is shut down for all. A paused holder
// keeps its name bound, so there are several names, tried in order.

import (
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"slices"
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
	// exchange names what is imported and handed on, so that releases which differ in that meet elsewhere.
	exchange = "exchange 5"
	// defaultLookInterval is how soon a change is found that the tripwire cannot hear and no step reads.
	defaultLookInterval = time.Minute
)

// A snapshot is a System with the means to hand it on.
type snapshot struct {
	*System
	paths    []string          // that existed before the scan
	listener *net.UnixListener // nil if there is no place to meet
}

// obtain gets a snapshot from another process, or else scans.
func obtain(ctx context.Context, options Options) (*snapshot, error) {
	// Equal paths mean the same files only within one mount namespace, and under the same mounts.
	namespace, err := os.Readlink("/proc/self/ns/mnt")
	if err != nil {
		return nil, err
	}
	on := footing{paths: options.mountScope()}
	if on.mounts, err = viewMounts(on.paths); err != nil {
		return nil, err
	}
	paths := options.paths()
	key := content.Sum(fmt.Append(nil, exchange, os.Geteuid(), namespace, on.mounts.digest, options.root, paths))

	var listener *net.UnixListener
	for try := 0; try < meetingPlaces*triesPerPlace && ctx.Err() == nil && on.holds(); try++ {
		address := &net.UnixAddr{Net: "unix", Name: fmt.Sprintf("@quarry-image-%x-%d", key[:16], try/triesPerPlace)}
		if listener, err = net.ListenUnix("unix", address); err == nil {
			break
		}
		switch s, err := receive(ctx, address, options, on); {
		case err == nil:
			s.paths = paths
			return s, nil
		case errors.Is(err, os.ErrDeadlineExceeded):
			try += triesPerPlace - 1 - try%triesPerPlace
		default:
			time.Sleep(time.Millisecond)
		}
	}
	s := &snapshot{System: new(System), paths: paths, listener: listener}
	if s.wire, err = newTripwire(on); err == nil {
		err = s.fill(ctx, options)
	}
	if err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

func (s *snapshot) fill(ctx context.Context, options Options) error {
	found, err := scan(ctx, options, s.wire)
	if err != nil {
		return err
	}
	fd, err := unix.MemfdCreate("system", unix.MFD_CLOEXEC)
	if err != nil {
		return err
	}
	s.shared = os.NewFile(uintptr(fd), "system")
	if err := gob.NewEncoder(s.shared).Encode(found); err != nil {
		return err
	}
	return s.load(options)
}

func (s *snapshot) load(options Options) error {
	s.root = options.root
	return s.read(io.NewSectionReader(s.shared, 0, math.MaxInt64))
}

// hold hands the snapshot to all who ask, until it is out of date or ctx ends.
func (s *snapshot) hold(ctx context.Context, options Options) {
	if s.listener != nil {
		go s.serve()
	}
	defer context.AfterFunc(ctx, func() { release(s.wire.file) })()
	looking, stop := context.WithCancel(ctx)
	defer stop()
	go s.keepLooking(looking, options)
	for s.wire.intact() {
		if s.wire.wait(); !slices.Equal(options.paths(), s.paths) { // the directories above them are too busy to watch
			s.wire.trip()
		}
	}
	if s.listener != nil && ctx.Err() == nil {
		_ = withDescriptor(s.listener, func(fd int) error { return unix.Shutdown(fd, unix.SHUT_RDWR) })
	}
}

// keepLooking compares the files' times whenever no holder has done so lately.
func (s *snapshot) keepLooking(ctx context.Context, options Options) {
	interval := cmp.Or(options.lookInterval, defaultLookInterval)
	for ticks := time.Tick(interval / 8); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if info, err := s.shared.Stat(); err != nil || time.Since(info.ModTime()).Abs() < interval {
			continue
		}
		_ = withDescriptor(s.shared, func(fd int) error { return unix.Futimes(fd, nil) }) // otherwise several look
		s.look(false)
	}
}

func (s *snapshot) close() {
	if s.listener != nil {
		release(s.listener)
	}
	if s.wire != nil {
		release(s.wire.file)
	}
	release(s.shared)
	s.live.close()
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
					return withDescriptor(s.shared, func(shared int) error {
						_, _, err := conn.WriteMsgUnix([]byte{0}, unix.UnixRights(wire, shared, listener), nil)
						return err
					})
				})
			})
		}
		release(conn)
	}
}

// receive returns only a snapshot whose tripwire is intact.
func receive(ctx context.Context, address *net.UnixAddr, options Options, on footing) (*snapshot, error) {
	conn, err := net.DialUnix("unix", nil, address)
	if err != nil {
		return nil, err
	}
	defer release(conn)
	defer context.AfterFunc(ctx, func() { release(conn) })()
	if err := errors.Join(checkPeer(conn), conn.SetDeadline(time.Now().Add(scanPatience))); err != nil {
		return nil, err
	}
	rights := make([]byte, unix.CmsgSpace(3*4))
	_, length, _, _, err := conn.ReadMsgUnix(make([]byte, 1), rights)
	if err != nil {
		return nil, err
	}
	var files []*os.File
	if messages, _ := unix.ParseSocketControlMessage(rights[:length]); len(messages) == 1 {
		fds, _ := unix.ParseUnixRights(&messages[0])
		for _, fd := range fds {
			files = append(files, os.NewFile(uintptr(fd), "system"))
		}
	}
	if len(files) != 3 {
		return nil, io.ErrUnexpectedEOF // the collector closes them
	}
	defer release(files[2])
	s := &snapshot{System: &System{wire: &tripwire{files[0], on}, shared: files[1]}}
	if err = ErrChanged; s.wire.intact() {
		err = s.load(options)
	}
	if err != nil {
		s.close()
		return nil, err
	}
	if listener, err := net.FileListener(files[2]); err == nil {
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
