package image

// A privileged builder whose files have no watches listens to their whole file systems through fanotify.
// It then compares times only if an event named one of the files, or events were lost.

import (
	"encoding/binary"
	"errors"
	"hash/maphash"
	"io/fs"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// audible is what a file's own watch would hear. FAN_ATTRIB tells of a new name, but an old one can be written through, even once it is gone.
	audible = unix.FAN_ATTRIB | unix.FAN_MODIFY | unix.FAN_CLOSE_WRITE
	// drainInterval lets the kernel join the events of one file, and wakes nobody for each.
	drainInterval = 50 * time.Millisecond
	// maxReads bounds a drain, at several times the kernel's default queue.
	maxReads = 64
	// maxEventBytes is more than any event takes.
	maxEventBytes = 512
)

// An ear is one process's fanotify group. The zero value is ready to enrol files.
type ear struct {
	mutex   sync.Mutex
	deaf    bool // for good: refused or closed
	fd      int
	mounts  map[int]bool        // those marked; nil while there is no group
	files   map[uint64]struct{} // by the hash of the handle. A collision costs one comparison
	seed    maphash.Seed
	buffer  []byte
	alarmed bool
}

// enrol makes all later changes of a file audible, or else the ear deaf. e may be nil.
func (e *ear) enrol(dir int, name string) {
	if e == nil || e.isDeaf() {
		return
	}
	handle, mount, err := unix.NameToHandleAt(dir, name, 0)
	if isGone(err) || errors.Is(err, fs.ErrPermission) { // the scan finds the same, and a directory's watch tells if that changes
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.deaf {
		return
	}
	if err == nil && !e.mounts[mount] {
		err = e.mark(dir, name, mount)
	}
	if err != nil {
		e.deafen()
		return
	}
	e.files[maphash.Bytes(e.seed, handle.Bytes())] = struct{}{}
}

func (e *ear) mark(dir int, name string, mount int) (err error) {
	if e.mounts == nil {
		if e.fd, err = unix.FanotifyInit(unix.FAN_CLASS_NOTIF|unix.FAN_REPORT_FID|unix.FAN_CLOEXEC|unix.FAN_NONBLOCK, unix.O_RDONLY); err != nil {
			return err
		}
		e.mounts, e.files, e.seed, e.buffer = map[int]bool{}, map[uint64]struct{}{}, maphash.MakeSeed(), make([]byte, 64<<10)
		go e.keepDraining()
	}
	e.mounts[mount] = true
	return unix.FanotifyMark(e.fd, unix.FAN_MARK_ADD|unix.FAN_MARK_FILESYSTEM|unix.FAN_MARK_DONT_FOLLOW, audible, dir, name)
}

func (e *ear) keepDraining() {
	for !e.isDeaf() {
		time.Sleep(drainInterval)
		e.mutex.Lock()
		e.drain()
		e.mutex.Unlock()
	}
}

// silent reports whether no enrolled file can have changed since the last call.
func (e *ear) silent() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.drain()
	alarmed := e.alarmed
	e.alarmed = false
	return e.mounts != nil && !alarmed
}

// drain takes all events that were queued before the call, or raises the alarm.
func (e *ear) drain() {
	for i := 0; i < maxReads && e.mounts != nil; i++ {
		length, err := unix.Read(e.fd, e.buffer)
		if errors.Is(err, unix.EAGAIN) {
			return
		} else if err != nil {
			break
		}
		if e.hear(e.buffer[:length]); length < len(e.buffer)-maxEventBytes {
			return
		}
	}
	e.alarmed = true
}

// hear takes events: each a struct fanotify_event_metadata, and a struct fanotify_event_info_fid that ends in a struct file_handle.
func (e *ear) hear(events []byte) {
	const sizeAt = unix.FAN_EVENT_METADATA_LEN + 4 + 8 // after the record's header and the file system's id
	const handleAt = sizeAt + 4 + 4                    // after the handle's size and type
	for len(events) > 0 && !e.alarmed {
		event := events[:binary.NativeEndian.Uint32(events)]
		events = events[len(event):]
		if e.alarmed = len(event) <= handleAt; !e.alarmed { // an overflow names no file
			_, e.alarmed = e.files[maphash.Bytes(e.seed, event[handleAt:][:binary.NativeEndian.Uint32(event[sizeAt:])])]
		}
	}
}

func (e *ear) isDeaf() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.deaf
}

func (e *ear) close() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.deafen()
}

func (e *ear) deafen() {
	if e.mounts != nil {
		_ = unix.Close(e.fd)
	}
	e.deaf, e.mounts, e.files, e.buffer = true, nil, nil, nil
}
