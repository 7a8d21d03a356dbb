package gocacheprog

import (
	"bytes"
	"encoding/binary"
	"strconv"
)

// These are of the formats that Go's cmd/internal/archive and cmd/internal/goobj define. An archive in any other is
// not shared.
const (
	archiveMagic = "!<arch>\n"
	objectHeader = "go object "
	objectMagic  = "\n!\n\x00go120ld"
	flagsOffset  = 8 // after the magic
	flagStandard = 1 << 4
)

type member struct {
	name string
	data []byte
}

// whollyKeyed reports whether a result depends only on what Go's key for it covers. The protocol does not say what a
// key stands for, so this goes by the bytes. It takes only a package that Go's compiler has made alone, or one of the
// standard library with assembly, which includes nothing but the toolchain's files. See journal/go-cache.md.
func whollyKeyed(result []byte) bool {
	members := membersOf(result)
	if len(members) < 2 || members[0].name != "__.PKGDEF" || members[1].name != "_go_.o" {
		return false
	}
	for _, m := range members {
		if !bytes.HasPrefix(m.data, []byte(objectHeader)) {
			return false
		}
	}
	return len(members) == 2 || isStandard(result)
}

// isStandard reports whether a compiled package is of the standard library.
func isStandard(result []byte) bool {
	_, header, _ := bytes.Cut(membersOf(result)[1].data, []byte(objectMagic))
	return len(header) >= flagsOffset+4 && binary.LittleEndian.Uint32(header[flagsOffset:])&flagStandard != 0
}

// membersOf returns nil for what is no archive.
func membersOf(archive []byte) (members []member) {
	const nameEnd, sizeStart, sizeEnd, headerBytes = 16, 48, 58, 60
	rest, sound := bytes.CutPrefix(archive, []byte(archiveMagic))
	for sound && len(rest) > 0 {
		if len(rest) < headerBytes {
			return nil
		}
		header, body := rest[:headerBytes], rest[headerBytes:]
		size, err := strconv.Atoi(string(bytes.TrimSpace(header[sizeStart:sizeEnd])))
		if err != nil || size < 0 || size > len(body) {
			return nil
		}
		members = append(members, member{string(bytes.TrimSpace(header[:nameEnd])), body[:size]})
		rest = body[min(size+size%2, len(body)):]
	}
	return members
}
