package tracer

// This file lets Quarry's own helper inside a step ask what the step has looked at so far. The question is a listxattr
// with Pass in a register that the kernel ignores, so it does no harm where no tracer answers it.

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// An answer begins with Pass and its whole length, in four bytes each. Each access then has a byte for its Kind, its
// Glance and Follow, and its Path with a zero at the end.
const answerHead = 8

// Recall returns the calling step's accesses, without their Other paths. It reports false if they are not all known:
// the step is not observed, its Report is Unsure, or its builder is too old to answer.
func Recall() ([]Access, bool) {
	text, known := ask(recalling)
	return decodeAccesses(text), known
}

func ask(question uintptr) ([]byte, bool) {
	root := [...]byte{'/', 0}
	for size := 64 << 10; ; {
		buffer := make([]byte, size)
		_, _, errno := unix.Syscall6(unix.SYS_LISTXATTR, uintptr(unsafe.Pointer(&root[0])),
			uintptr(unsafe.Pointer(&buffer[0])), uintptr(size), Pass, question, 0)
		switch length := int(binary.NativeEndian.Uint32(buffer[4:])); {
		case errno == unix.EINTR:
		case errno != 0 || binary.NativeEndian.Uint32(buffer) != Pass:
			return nil, false
		case length > size:
			size = length
		default:
			return buffer[answerHead:length], true
		}
	}
}

// The questions, in the register after Pass.
const (
	recalling = iota
	forgetting
	overhearing
	overheard
)

// Forget has Recall tell of each access again when it is repeated, from now on, and once more from the next look at a
// path that ends with mark. That is absolute, and must not exist. It reports false if no tracer has understood.
func Forget(mark string) bool { return tell(forgetting, mark) }

// tell passes no buffer, so a tracer that knows only Recall lets the call fail.
func tell(question uintptr, path string) bool {
	text := append([]byte(path), 0)
	for {
		_, _, errno := unix.Syscall6(unix.SYS_LISTXATTR, uintptr(unsafe.Pointer(&text[0])), 0, 0, Pass, question, 0)
		if errno != unix.EINTR {
			return errno == 0
		}
	}
}

func decodeAccesses(text []byte) (accesses []Access) {
	for len(text) > 0 {
		path, rest, _ := bytes.Cut(text[3:], []byte{0})
		access := Access{Kind: Kind(text[0]), Glance: Glance(text[1]), Follow: text[2] != 0, Path: string(path)}
		accesses, text = append(accesses, access), rest
	}
	return accesses
}

func (t *trace) isRecall() bool {
	return t.now.number == unix.SYS_LISTXATTR && t.argument(4) == Pass && t.watcher == nil
}

func (t *trace) answerRecall() {
	switch t.argument(5) {
	case recalling:
		t.tellAccesses()
	case forgetting:
		t.forget(slices.Clone(t.readText(t.argument(1))))
		t.answered = true
	case overhearing:
		t.words = strings.Fields(strings.TrimPrefix(string(t.readText(t.argument(1))), "/"))
		t.heard, t.answered = map[string]bool{}, true
	case overheard:
		t.answer(t.heardText)
	}
}

func (t *trace) forget(mark []byte) {
	clear(t.recorded)
	clear(t.settled)
	t.mark = mark
}

// tellAccesses answers Recall. If it cannot, the call goes on.
func (t *trace) tellAccesses() {
	if t.report.Unsure != "" {
		return
	}
	var text []byte
	for _, access := range t.report.Accesses {
		var follows byte
		if access.Follow {
			follows = 1
		}
		text = append(append(append(text, byte(access.Kind), byte(access.Glance), follows), access.Path...), 0)
	}
	t.answer(text)
}

func (t *trace) answer(text []byte) {
	if t.argument(3) < answerHead {
		return
	}
	text = slices.Concat(make([]byte, answerHead), text)
	binary.NativeEndian.PutUint32(text, Pass)
	binary.NativeEndian.PutUint32(text[4:], uint32(len(text)))
	if uint64(len(text)) > t.argument(3) {
		text = text[:answerHead]
	}
	local := []unix.Iovec{{Base: &text[0], Len: uint64(len(text))}}
	n, err := unix.ProcessVMWritev(int(t.now.thread), local,
		[]unix.RemoteIovec{{Base: uintptr(t.argument(2)), Len: len(text)}}, 0)
	t.answered = err == nil && n == len(text)
}
