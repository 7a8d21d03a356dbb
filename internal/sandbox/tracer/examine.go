package tracer

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"path"
	"unsafe"

	"golang.org/x/sys/unix"
)

// examine records what the held call is about to look at.
func (t *trace) examine() {
	c := t.heldCall()
	if t.follow(c); c.kind == Execute && len(t.words) > 0 {
		t.overhear(c)
	}
	if t.report.Unsure != "" && t.watcher == nil && c.form != handling {
		return
	}
	t.use, t.glance, t.told = c.use, c.glance, false
	if c.rewrites {
		t.noteRewrite(c)
	}
	flags := t.argument(c.flags)
	follow := c.follow != (flags&c.flip != 0)
	switch c.form {
	case plain:
		t.look(c, c.kind, follow)
	case opening:
		t.open(c, flags)
	case openingHow:
		t.openHow(c)
	case unlinking, removingDir:
		t.look(c, Remove, false)
		if c.form == removingDir || flags&unix.AT_REMOVEDIR != 0 {
			t.look(c, List, false)
		}
	case listing:
		t.lookFrom(t.descriptor(c.dir), nil, List, true)
	case linking:
		if link, ok := t.locate(c.dir, c.path, false); ok {
			t.record(Access{Kind: Symlink, Path: link.Path, Other: string(t.readText(t.argument(c.other)))})
		}
	case hardLinking:
		t.hardLink(c, follow)
	case renaming:
		t.rename(c, flags)
	case addressing:
		t.address(t.argument(c.path), uint32(t.argument(c.path+1)), c.kind)
	case messaging:
		t.messages(t.argument(c.path), 1)
	case messagingMany:
		t.messages(t.argument(c.path), uint32(t.argument(c.path+1)))
	case handling:
		t.examineHandler()
	case debugging:
		t.examineDebugger()
	case obscure:
		t.doubt(fmt.Sprintf("it made system call %d", t.now.number))
	}
	if t.watcher != nil {
		t.tellOfSockets(c)
	}
}

func (t *trace) heldCall() *call {
	number := t.now.number
	if t.now.architecture == narrowArchitecture {
		number = narrowCalls[number]
	} else if t.now.architecture != nativeArchitecture {
		number = unknownCall
	}
	if number > newestCall {
		return &call{form: obscure}
	}
	return &calls[number]
}

func (t *trace) argument(a argument) uint64 {
	if a == 0 {
		return 0
	}
	return t.now.arguments[a-1]
}

func (t *trace) descriptor(a argument) int32 {
	if a == 0 {
		return unix.AT_FDCWD
	}
	return int32(t.argument(a))
}

func (t *trace) look(c *call, kind Kind, follow bool) {
	// An empty path names the descriptor, which was looked at when it was opened. Its interpreter was not.
	if name := t.readText(t.argument(c.path)); len(name) > 0 || kind == Execute || c.use == Write && t.watcher != nil {
		t.lookFrom(t.descriptor(c.dir), name, kind, follow)
	}
}

// lookFrom is the hot path: for a repeated name it neither allocates nor calls the kernel.
func (t *trace) lookFrom(dir int32, name []byte, kind Kind, follow bool) {
	const head = 3
	t.key = append(t.key[:0], byte(kind), 0, byte(t.glance))
	if follow {
		t.key[1] = 1
	}
	var ok bool
	if t.key, ok = t.appendAbsolute(t.key, dir, name); !ok {
		return
	} else if t.noteName(t.key[head:]); t.settled[string(t.key)] {
		return
	}
	key := string(t.key)
	if len(t.mark) > 0 && bytes.HasSuffix(t.key, t.mark) {
		t.forget(nil)
	}
	end := t.walk(key[head:], follow)
	if end.throughProc {
		t.noteName([]byte(end.path))
	}
	access := Access{Kind: kind, Path: end.path, Follow: end.follow, Glance: t.glance}
	switch {
	case kind == Execute: // the program may have changed since the last time
		t.execute(key[head:], end)
	case !end.throughProc && t.watcher == nil && len(t.settled) < MaxAccesses:
		if t.settled[key] = true; end.where == beyond {
			t.add(access)
		}
	case end.where == beyond:
		t.record(access)
	}
}

func (t *trace) open(c *call, flags uint64) {
	if t.use = Read; flags&changing != 0 && flags&unix.O_TMPFILE != unix.O_TMPFILE {
		if t.use = Write; flags&unix.O_TRUNC != 0 {
			t.use = Overwrite
		} else if flags&unix.O_ACCMODE == unix.O_RDWR {
			t.use = Update
		}
		t.noteRewrite(c)
	}
	if flags&(unix.O_CREAT|unix.O_EXCL|unix.O_PATH) == unix.O_CREAT|unix.O_EXCL {
		t.look(c, Create, false)
	} else {
		t.look(c, Look, flags&unix.O_NOFOLLOW == 0)
	}
}

func (t *trace) openHow(c *call) {
	// The other bits only make a look-up fail sooner.
	const harmless = unix.RESOLVE_BENEATH | unix.RESOLVE_NO_MAGICLINKS | unix.RESOLVE_NO_SYMLINKS | unix.RESOLVE_NO_XDEV
	var how unix.OpenHow
	switch {
	case !readValue(t, t.argument(c.flags), &how):
	case how.Resolve&^harmless != 0:
		t.doubt("it changed how openat2 resolves a path")
	default:
		t.open(c, how.Flags)
	}
}

// locate returns a Look at one of the held call's paths, if that leads beyond the system.
func (t *trace) locate(dir, name argument, follow bool) (Access, bool) {
	absolute, ok := t.appendAbsolute(nil, t.descriptor(dir), t.readText(t.argument(name)))
	if !ok {
		return Access{}, false
	}
	end := t.walk(string(absolute), follow)
	return Access{Kind: Look, Path: end.path, Follow: end.follow}, end.where == beyond
}

func (t *trace) hardLink(c *call, follow bool) {
	from, named := t.locate(c.dir, c.path, follow)
	to, ok := t.locate(c.otherDir, c.other, false)
	if ok {
		t.record(Access{Kind: Create, Path: to.Path})
		from.Kind, from.Other = HardLink, to.Path
	}
	if named {
		t.record(from)
	}
}

func (t *trace) rename(c *call, flags uint64) {
	from, fromOK := t.locate(c.dir, c.path, false)
	to, toOK := t.locate(c.otherDir, c.other, false)
	switch {
	case fromOK && toOK:
		t.move(from.Path, to.Path)
		if flags&unix.RENAME_EXCHANGE != 0 {
			t.move(to.Path, from.Path)
		} else if flags&unix.RENAME_NOREPLACE == 0 {
			t.record(Access{Kind: List, Path: to.Path}) // only an empty directory gives way
		}
	case fromOK:
		t.record(from)
	case toOK:
		t.record(to)
	}
}

func (t *trace) move(from, to string) {
	if t.leadsToOwn(path.Clean(from)) {
		t.doubt("it moved a directory above one of its places")
	}
	t.record(Access{Kind: Rename, Path: from, Other: to})
}

// address looks at a socket address, which may hold a path.
func (t *trace) address(at uint64, length uint32, kind Kind) {
	const familyBytes = 2
	address := t.text[:min(length, unix.SizeofSockaddrUnix)]
	if length <= familyBytes || !t.read(at, address) {
		return
	}
	name, _, _ := bytes.Cut(address[familyBytes:], []byte{0})
	switch family := binary.NativeEndian.Uint16(address); {
	case family == unix.AF_UNIX && len(name) > 0:
		t.use = Connect
		t.lookFrom(unix.AT_FDCWD, name, kind, kind != Create)
	case t.watcher != nil && kind != Create && family != unix.AF_NETLINK && family != unix.AF_UNSPEC:
		t.doubt("it uses the network")
		t.use = Network
		t.record(Access{Kind: Look, Path: "/"})
	}
}

func (t *trace) messages(at uint64, count uint32) {
	const mostMessages, stride = 1024, unix.SizeofMsghdr + 8 // UIO_MAXIOV, and the size of struct mmsghdr
	var header struct {
		address uint64
		length  uint32
	}
	for i := range uint64(min(count, mostMessages)) {
		if readValue(t, at+i*stride, &header) {
			t.address(header.address, min(header.length, unix.SizeofSockaddrUnix), Look)
		}
	}
}

// readValue reads a struct that holds no Go pointers.
func readValue[T any](t *trace, at uint64, value *T) bool {
	return t.read(at, unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value)))
}

// read fills into from the caller's memory.
func (t *trace) read(at uint64, into []byte) bool {
	if at == 0 {
		return false
	}
	if memory := t.streak.memory; memory != 0 {
		if n, _, _ := unix.RawSyscall6(unix.SYS_PREAD64, uintptr(memory), uintptr(unsafe.Pointer(&into[0])), uintptr(len(into)), uintptr(at), 0, 0); int(n) == len(into) {
			return true
		}
		t.streak.end()
	}
	local, remote := unix.Iovec{Base: &into[0], Len: uint64(len(into))}, unix.RemoteIovec{Base: uintptr(at), Len: len(into)}
	n, _, errno := unix.RawSyscall6(unix.SYS_PROCESS_VM_READV, uintptr(t.now.thread),
		uintptr(unsafe.Pointer(&local)), 1, uintptr(unsafe.Pointer(&remote)), 1, 0)
	if errno != 0 || int(n) != len(into) {
		t.doubt("the memory of one of its processes could not be read")
		return false
	}
	return true
}

// readText returns a C string of the caller's, valid until the next. It is empty if no path could be that long.
func (t *trace) readText(at uint64) []byte {
	const page, usual = 4096, 256
	for have := 0; have < len(t.text); {
		// The next page may not be mapped.
		next := at + uint64(have)
		piece := t.text[have:min(have+page-int(next%page), have+max(usual, 4*have), len(t.text))]
		if !t.read(next, piece) {
			break
		}
		if end := bytes.IndexByte(piece, 0); end >= 0 {
			return t.text[:have+end]
		}
		have += len(piece)
	}
	return nil
}
