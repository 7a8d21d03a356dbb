// Package opens learns from the kernel which files steps open, so that only those need be verified.
//
// It uses fanotify, which needs no privilege for this. Unlike inotify it leaves out listings, and joins
// the opens of a file while they wait. So its queue bears many steps that walk a large tree at once.
package opens

import (
	"bytes"
	"encoding/binary"
	"errors"
	"log/slog"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	events = unix.FAN_OPEN | unix.FAN_EVENT_ON_CHILD
	// handleForEvents is AT_HANDLE_FID: name a directory as events do, even on a file system that cannot be exported.
	handleForEvents = 0x200
	// drainPause lets events gather. The kernel's queue of 16,384 holds what a million opens a second add meanwhile.
	drainPause = 10 * time.Millisecond
)

var ownPID = os.Getpid()

// A Listener hears that a file of its directory was opened, at or before a time, and whether
// by this process. It must not call the Watcher, or keep name.
type Listener func(name []byte, own bool, by time.Time)

// A Watcher is safe for concurrent use.
type Watcher struct {
	closing sync.RWMutex // held to change a mark; taken before mu

	mu        sync.Mutex
	fd        int // negative when deaf; changed under both locks
	overflows int
	listeners map[string]Listener // by the handles of their directories
	buffer    [64 << 10]byte
}

// NewWatcher returns a Watcher that watches nothing yet. If the kernel refuses it anything, it is deaf from then on.
func NewWatcher() *Watcher {
	fd, err := unix.FanotifyInit(unix.FAN_CLASS_NOTIF|unix.FAN_REPORT_DFID_NAME|unix.FAN_CLOEXEC|unix.FAN_NONBLOCK, unix.O_RDONLY)
	if err != nil {
		warnDeaf(err)
		return &Watcher{fd: -1}
	}
	w := &Watcher{fd: fd, listeners: map[string]Listener{}}
	go w.keepDrained(int32(fd))
	return w
}

func warnDeaf(err error) {
	slog.Warn("fanotify was refused, so all of each step's inputs will be verified, which is slower", "see", "fs.fanotify.*", "error", err)
}

// keepDrained stays clear of Go's poller, which would wake for every event.
func (w *Watcher) keepDrained(fd int32) {
	const noticeClosingMillis = 2000
	for hears := true; hears; _, hears = w.Drain() {
		_, _ = unix.Poll([]unix.PollFd{{Fd: fd, Events: unix.POLLIN}}, noticeClosingMillis) // Drain meets any error itself
		time.Sleep(drainPause)
	}
}

// Watch follows the files of a directory until stop is called, which must come before the directory is moved.
func (w *Watcher) Watch(dir string, listener Listener) (stop func()) {
	handle, _, err := unix.NameToHandleAt(unix.AT_FDCWD, dir, handleForEvents)
	if err == nil {
		err = w.mark(unix.FAN_MARK_ADD, dir)
	}
	if err != nil {
		if w.Close() {
			warnDeaf(err)
		}
		return func() {}
	}
	key := string(handle.Bytes())
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.fd >= 0 {
		w.listeners[key] = listener
	}
	return func() {
		_ = w.mark(unix.FAN_MARK_REMOVE, dir) // a mark that stays only makes events that nobody hears
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.listeners, key)
	}
}

func (w *Watcher) mark(change uint, dir string) error {
	w.closing.RLock()
	defer w.closing.RUnlock()
	if w.fd < 0 {
		return nil
	}
	return unix.FanotifyMark(w.fd, change|unix.FAN_MARK_ONLYDIR|unix.FAN_MARK_DONT_FOLLOW, events, unix.AT_FDCWD, dir)
}

// Overflows counts the times that events were lost, as of the last Drain.
func (w *Watcher) Overflows() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.overflows
}

// Drain passes all events from before the call to the listeners.
func (w *Watcher) Drain() (overflows int, hears bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for w.fd >= 0 {
		n, err := unix.Read(w.fd, w.buffer[:])
		if err != nil {
			if !errors.Is(err, unix.EAGAIN) {
				w.overflows++
			}
			break
		}
		for rest, now := w.buffer[:n], time.Now(); len(rest) > 0; {
			length := binary.NativeEndian.Uint32(rest)
			w.hear(rest[:length], now)
			rest = rest[length:]
		}
	}
	return w.overflows, w.fd >= 0
}

// hear takes a struct fanotify_event_metadata, and the struct fanotify_event_info_fid after it.
func (w *Watcher) hear(event []byte, now time.Time) {
	const maskAt, pidAt, handleLengthAt, handleAt = 8, 20, unix.FAN_EVENT_METADATA_LEN + 12, unix.FAN_EVENT_METADATA_LEN + 20
	mask := binary.NativeEndian.Uint64(event[maskAt:])
	if mask&unix.FAN_Q_OVERFLOW != 0 || len(event) < handleAt {
		w.overflows++
		return
	}
	nameAt := handleAt + binary.NativeEndian.Uint32(event[handleLengthAt:])
	if listener := w.listeners[string(event[handleAt:nameAt])]; listener != nil {
		name, _, _ := bytes.Cut(event[nameAt:], []byte{0})
		listener(name, int(binary.NativeEndian.Uint32(event[pidAt:])) == ownPID, now)
	}
}

// Close makes the Watcher deaf, and reports whether it heard until now.
func (w *Watcher) Close() (heard bool) {
	w.closing.Lock()
	defer w.closing.Unlock()
	w.mu.Lock()
	defer w.mu.Unlock()
	if heard = w.fd >= 0; heard {
		_ = unix.Close(w.fd)
		w.fd, w.listeners = -1, nil
	}
	return heard
}
