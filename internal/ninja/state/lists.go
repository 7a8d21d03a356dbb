package state

// Most of a state is the records' lists. They are stored as they lie in memory, and are used where they were read.

import (
	"bufio"
	"encoding/binary"
	"unsafe"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
)

// wordBytes is the size of a list's length, and what each list is padded to a multiple of.
const wordBytes = 8

func padding(size int) int { return -size & (wordBytes - 1) }

func writeList[T any](out *bufio.Writer, list disk.Packed[T]) {
	data, _ := list.GobEncode()                                                                  // it never fails
	_, _ = out.Write(binary.LittleEndian.AppendUint64(out.AvailableBuffer(), uint64(len(list)))) // out keeps the error
	_, _ = out.Write(data)
	_, _ = out.Write(append(out.AvailableBuffer(), make([]byte, padding(len(data)))...))
}

// cutList takes data that begins at a word, and whose checksum is right.
func cutList[T any](data []byte, list *disk.Packed[T]) (rest []byte) {
	length := int(binary.LittleEndian.Uint64(data))
	size := length * int(unsafe.Sizeof(*new(T)))
	rest = data[wordBytes+size+padding(size):]
	if length > 0 {
		*list = unsafe.Slice((*T)(unsafe.Pointer(&data[wordBytes])), length)
	}
	return rest
}
