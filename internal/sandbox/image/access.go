package image

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
)

// Steps have the builder's user and groups, and none of its privileges.
var (
	ownUser   = os.Geteuid()
	ownGroup  = os.Getegid()
	ownGroups = func() []int {
		groups, _ := os.Getgroups() // it fails only if they change meanwhile
		return append(groups, ownGroup)
	}()
)

// readAndRun are the rights that matter on a read-only mount.
const readAndRun = unix.S_IROTH | unix.S_IXOTH

// modeOf returns a file's mode and, above that, the rights to read and run it that some have and steps lack.
// Above those come whether its user and its group are the steps' own. All others look alike to steps.
func modeOf(stat *unix.Statx_t) uint32 {
	mode := uint32(stat.Mode)
	withheld := (mode>>6 | mode>>3 | mode) &^ rightsByMode(stat) & readAndRun
	const ofOwnUser, ofOwnGroup = 1 << 20, 1 << 21
	if int(stat.Uid) == ownUser {
		mode |= ofOwnUser
	}
	if int(stat.Gid) == ownGroup {
		mode |= ofOwnGroup
	}
	return withheld<<16 | mode
}

func rightsByMode(stat *unix.Statx_t) uint32 {
	granted := uint32(stat.Mode)
	if int(stat.Uid) == ownUser {
		granted >>= 6
	} else if slices.Contains(ownGroups, int(stat.Gid)) {
		granted >>= 3
	}
	return granted & readAndRun
}

// withListedRights changes a file's digest if its access control list gives steps other rights than its mode tells.
func withListedRights(digest content.Digest, path string, stat *unix.Statx_t) (content.Digest, error) {
	if int(stat.Uid) == ownUser || stat.Mode&unix.S_IRWXG == 0 { // the kernel then goes by the mode
		return digest, nil
	}
	buffer, _ := buffers.Get().(*[256 << 10]byte)
	defer buffers.Put(buffer)
	const name = "system.posix_acl_access"
	length, err := unix.Lgetxattr(path, name, nil) // the kernel would allocate as much as it is offered
	if err == nil {
		length, err = unix.Lgetxattr(path, name, buffer[:])
	}
	if errors.Is(err, unix.ENODATA) || errors.Is(err, unix.EOPNOTSUPP) {
		return digest, nil
	} else if err != nil {
		return digest, err
	}
	if rights := rightsByList(buffer[:length], stat); rights != rightsByMode(stat) {
		return content.Sum(fmt.Appendf(nil, "%x with the rights %o", digest[:], rights)), nil
	}
	return digest, nil
}

// rightsByList follows acl(5), for a file of another user's. The mode holds the list's mask, and its entry for others.
func rightsByList(list []byte, stat *unix.Statx_t) uint32 {
	const headerBytes, entryBytes = 4, 8
	const namedUser, owningGroup, namedGroup = 0x02, 0x04, 0x08
	mask := uint32(stat.Mode) >> 3 & readAndRun
	granted, isMember := uint32(0), false
	for at := headerBytes; at+entryBytes <= len(list); at += entryBytes {
		tag, rights := binary.LittleEndian.Uint16(list[at:]), uint32(binary.LittleEndian.Uint16(list[at+2:]))&mask
		switch id := int(binary.LittleEndian.Uint32(list[at+4:])); {
		case tag == namedUser && id == ownUser:
			return rights
		case tag == owningGroup && slices.Contains(ownGroups, int(stat.Gid)), tag == namedGroup && slices.Contains(ownGroups, id):
			granted, isMember = granted|rights, true
		}
	}
	if isMember {
		return granted
	}
	return uint32(stat.Mode) & readAndRun
}
