package tracer

import "golang.org/x/sys/unix"

// ErrUnreservable is the error of an fallocate of more than Step.Reservable. Neither a disk nor a step's own ulimit gives that call this one.
const ErrUnreservable = unix.ENOBUFS

// examineReservation looks at a held fallocate. That call takes its room faster than any watchdog
// looks, or is refused without taking any, so it leaves no sign for those who measure.
func (t *trace) examineReservation() {
	const takesNone = unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_COLLAPSE_RANGE | unix.FALLOC_FL_INSERT_RANGE
	if t.argument(2)&takesNone != 0 {
		return
	}
	e, link, bytes := t.escort, descriptorOf(int(t.now.thread), t.argument(1)), int64(t.argument(4))
	var file unix.Stat_t
	var disk unix.Statfs_t
	measured := unix.Stat(link, &file) == nil && file.Mode&unix.S_IFMT == unix.S_IFREG && unix.Statfs(link, &disk) == nil && disk.Blocks > 0
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if bytes > e.Reservable {
		e.conduct.Unreservable, t.refusal = true, ErrUnreservable
	} else if measured {
		const overhead = 64                                   // a file system needs less than this part for its own records
		bytes -= max(file.Blocks*512-int64(t.argument(3)), 0) // what it may have of that range already
		e.conduct.Unmet = e.conduct.Unmet || bytes+bytes/overhead > int64(disk.Bavail)*disk.Bsize
	}
}
