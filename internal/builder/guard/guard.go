// Package guard learns from the kernel whether something else changes the directories that steps are given.
//
// inotify reports an event only to the directory of the link that was used. So each directory
// is watched from before it gets a file until its last step has ended. The builder
// itself never writes to a file that has a name there, and lowers a directory's Level before it
// changes entries. Hence every event is damage, and one read tells whether there was any.
package guard

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// ErrDamaged reports a cached file that something else has changed or removed.
var ErrDamaged = errors.New("a cached file was changed or removed")

// A RotError is the ErrDamaged of a file whose bytes changed with no other sign, so the disk or the memory is at fault.
type RotError struct {
	Path  string
	Since time.Time // when the file was last known to be right
}

func (e *RotError) Error() string { return "the bytes of " + e.Path + " changed on the builder's disk" }
func (e *RotError) Unwrap() error { return ErrDamaged }

// A Level is what counts as damage in a directory.
type Level uint32

// The levels. A write through a mapping shows only as IN_CLOSE_WRITE.
const (
	// Unused is for a directory that no step sees.
	Unused Level = unix.IN_UNMOUNT
	// Files lets the builder add and remove links.
	Files Level = unix.IN_MODIFY | unix.IN_CLOSE_WRITE | unix.IN_ATTRIB | unix.IN_MOVE | unix.IN_DELETE_SELF | unix.IN_MOVE_SELF
	// Growing lets it add entries and set their times.
	Growing = Files&^unix.IN_ATTRIB | unix.IN_DELETE
	// Frozen allows nothing.
	Frozen = Growing | unix.IN_ATTRIB | unix.IN_CREATE
)

// A Coverage says what the Guard may have missed.
type Coverage struct {
	Blind     bool // the kernel has refused it an instance or a watch, so it misses all from then on
	Overflows int  // how often the kernel has dropped events
}

// Unbroken reports whether no event was missed since the Guard had the earlier Coverage.
func (c Coverage) Unbroken(earlier Coverage) bool { return !c.Blind && c == earlier }

// A Guard is safe for concurrent use. What it has missed, its users must find by looking at the files themselves.
type Guard struct {
	closing sync.RWMutex // held to add a watch; taken before mu

	mu        sync.Mutex
	fd        int // negative when blind; changed under both locks
	reserved  io.Closer
	overflows int
	damage    error
	events    [32 << 10]byte
}

// New returns a Guard that watches nothing yet.
func New() *Guard {
	g := &Guard{fd: -1}
	var err error
	if g.reserved, err = reserveInstance(); err == nil {
		if g.fd, err = unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK); err != nil {
			_ = g.reserved.Close()
		}
	}
	if err != nil {
		warnBlind("fs.inotify.max_user_instances", err)
	}
	return g
}

func warnBlind(setting string, err error) {
	slog.Warn("all of each step's inputs will be checked, which is slower", "raise", setting, "error", err)
}

// Watch sets the level of a directory, until it is removed.
func (g *Guard) Watch(dir string, level Level) {
	var err error
	g.closing.RLock()
	if g.fd >= 0 {
		_, err = unix.InotifyAddWatch(g.fd, dir, uint32(level)|unix.IN_ONLYDIR|unix.IN_DONT_FOLLOW)
	}
	g.closing.RUnlock()
	if errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.ENOMEM) {
		warnBlind("fs.inotify.max_user_watches", err)
		g.Close()
	} else if err != nil {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.report(fmt.Sprintf("%s: %v", dir, err))
	}
}

// PlantAlarm makes dir, with a file that nothing uses. The files that running steps
// write cannot be watched, and harm that is done to every file shows in this one.
func (g *Guard) PlantAlarm(dir string) error {
	if err := os.Mkdir(dir, 0o700); err != nil {
		return err
	}
	err := os.WriteFile(dir+"/alarm", []byte("The builder drops its cache if this file changes.\n"), 0o600)
	g.Watch(dir, Frozen)
	return err
}

// ReportRot records a file with wrong bytes, and returns what Check will. That is no RotError if an event explains it.
func (g *Guard) ReportRot(path string, since time.Time) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.drain(); g.damage == nil {
		g.damage = &RotError{path, since}
	}
	return g.damage
}

func (g *Guard) report(what string) {
	if g.damage == nil {
		g.damage = fmt.Errorf("%w: %s", ErrDamaged, what)
	}
}

// Coverage returns the coverage as of the last Check.
func (g *Guard) Coverage() Coverage {
	g.mu.Lock()
	defer g.mu.Unlock()
	return Coverage{g.fd < 0, g.overflows}
}

// Check takes in all events from before the call, and returns ErrDamaged from the first damage on.
func (g *Guard) Check() (Coverage, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.drain()
	return Coverage{g.fd < 0, g.overflows}, g.damage
}

func (g *Guard) drain() {
	for g.fd >= 0 && g.damage == nil {
		n, err := unix.Read(g.fd, g.events[:])
		if errors.Is(err, unix.EAGAIN) {
			return
		} else if err != nil {
			g.report(err.Error())
			return
		}
		for rest := g.events[:n]; len(rest) > 0; {
			end := unix.SizeofInotifyEvent + binary.NativeEndian.Uint32(rest[12:])
			g.hear(binary.NativeEndian.Uint32(rest[4:]), bytes.TrimRight(rest[unix.SizeofInotifyEvent:end], "\x00"))
			rest = rest[end:]
		}
	}
}

func (g *Guard) hear(mask uint32, name []byte) {
	switch mask {
	case unix.IN_Q_OVERFLOW:
		g.overflows++
	case unix.IN_IGNORED: // a watch that has gone with its directory
	default:
		g.report(fmt.Sprintf("inotify event %#x on %q", mask, name))
	}
}

// Close makes the Guard blind.
func (g *Guard) Close() {
	g.closing.Lock()
	defer g.closing.Unlock()
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.drain(); g.fd >= 0 {
		_, _ = unix.Close(g.fd), g.reserved.Close()
		g.fd = -1
	}
}
