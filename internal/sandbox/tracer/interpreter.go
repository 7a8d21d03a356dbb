package tracer

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"io"
	"os"
	"path"

	"golang.org/x/sys/unix"
)

// maxInterpreters is more than the kernel loads for one execve: five scripts' and an ELF program's.
const maxInterpreters = 7

// execute records a program that is the system's, and the interpreters that the kernel opens by itself for any program.
func (t *trace) execute(spelt string, end ending) {
	for range maxInterpreters {
		switch end.where {
		case nowhere:
			return
		case nameless:
			t.doubt("it ran a program that has no name")
			return
		case inSystem:
			if !end.throughProc {
				t.record(Access{Kind: Execute, Path: path.Clean(spelt), Follow: true})
			}
		}
		t.record(Access{Kind: Execute, Path: end.path, Follow: end.follow})
		name, known := t.System.interpreters[end.path]
		if !known || end.where != inSystem {
			var err error
			if name, err = t.interpreterOf(end.path); err != nil {
				t.doubt("a program could not be read: " + err.Error())
			} else if end.where == inSystem && isFixed(end.path) && !t.Handlers && t.stillHeld() {
				t.System.interpreters[end.path] = name
			}
		}
		if len(name) == 0 {
			return
		}
		absolute, ok := t.appendAbsolute(nil, unix.AT_FDCWD, name)
		if !ok {
			return
		}
		spelt = string(absolute)
		end = t.walk(spelt, true)
	}
}

// openAsCaller takes an absolute path. It returns nil if the caller would find no file there.
func (t *trace) openAsCaller(name string, mode uint64) (*os.File, error) {
	root, err := unix.Open(t.caller()+"/root", unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	defer unix.Close(root)
	how := &unix.OpenHow{Flags: mode | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT}
	fd, err := unix.Openat2(root, name, how)
	for tries := 0; err == unix.EAGAIN && tries < 100; tries++ { // any mount or rename on the machine upsets a ".."
		fd, err = unix.Openat2(root, name, how)
	}
	if err == unix.ENOENT || err == unix.ENOTDIR || err == unix.ENXIO ||
		err == unix.EACCES && outOfReach(root, name) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	_ = unix.SetNonblock(fd, false) // or else os would offer it to the poller
	return os.NewFile(uintptr(fd), name), nil
}

// interpreterOf returns nothing for a program that needs none, or that the kernel will not run.
func (t *trace) interpreterOf(program string) ([]byte, error) {
	file, err := t.openAsCaller(program, unix.O_RDONLY|unix.O_NONBLOCK)
	if file == nil {
		return nil, err
	}
	defer file.Close()
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() || info.Mode()&0o111 == 0 {
		return nil, err
	}
	if t.Handlers && !isBuiltIn(file) {
		t.doubt("it ran a program for which binfmt_misc may choose an interpreter")
	}
	return interpreter(file)
}

// outOfReach reports whether a directory on the way to a program may not be searched, so that no execve finds it.
func outOfReach(root int, program string) bool {
	how := &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT}
	fd, err := unix.Openat2(root, program, how)
	if err == nil {
		_ = unix.Close(fd)
	}
	return err == unix.EACCES
}

// isBuiltIn reports whether a program is a script, or is ELF for this machine.
func isBuiltIn(program io.ReaderAt) bool {
	const machine = 18                         // the offset of e_machine, in either class
	head, _ := readUpTo(program, 0, machine+2) // interpreter meets the error too
	if len(head) < machine+2 || !bytes.HasPrefix(head, []byte(elf.ELFMAG)) {
		return bytes.HasPrefix(head, []byte("#!"))
	}
	found := binary.NativeEndian.Uint16(head[machine:]) // an audit architecture ends with it
	return found == nativeArchitecture&0xffff || found == narrowArchitecture&0xffff
}

// hasHandlers reports whether binfmt_misc has a format beside its own two files.
func hasHandlers() bool {
	entries, _ := os.ReadDir("/proc/sys/fs/binfmt_misc") // it need not be mounted
	return len(entries) > 2
}

// interpreter reads a #! line or an ELF program header, as the kernel does.
func interpreter(program io.ReaderAt) ([]byte, error) {
	const headBytes = 256 // BINPRM_BUF_SIZE
	head, err := readUpTo(program, 0, headBytes)
	if line, ok := bytes.CutPrefix(head, []byte("#!")); ok {
		name := bytes.TrimLeft(line, " \t")
		if end := bytes.IndexAny(name, " \t\n\x00"); end >= 0 {
			name = name[:end]
		}
		return name, err
	}
	var header elf.Header64 // no other class can make a system call in a step
	if _, short := binary.Decode(head, binary.NativeEndian, &header); short != nil || !bytes.HasPrefix(head, []byte(elf.ELFMAG)) {
		return nil, err
	}
	var segment elf.Prog64
	table, err := readUpTo(program, header.Phoff, uint64(header.Phnum)*uint64(binary.Size(segment)))
	for {
		n, short := binary.Decode(table, binary.NativeEndian, &segment)
		if short != nil {
			return nil, err
		}
		if table = table[n:]; elf.ProgType(segment.Type) == elf.PT_INTERP {
			name, err := readUpTo(program, segment.Off, min(segment.Filesz, unix.PathMax))
			name, _, _ = bytes.Cut(name, []byte{0})
			return name, err
		}
	}
}

func readUpTo(file io.ReaderAt, offset, length uint64) ([]byte, error) {
	data := make([]byte, length)
	n, err := file.ReadAt(data, int64(offset))
	if err == io.EOF {
		err = nil
	}
	return data[:n], err
}
