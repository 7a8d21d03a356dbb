package volume

// The kernel validates and enforces access control lists. Keeping them in step with modes, and handing them down, is
// the server's part.

import "encoding/binary"

const accessACL, defaultACL = "system.posix_acl_access", "system.posix_acl_default"

// An acl has a header, and then entries in the order of their tags: the owner's first, and that of others last. The
// one before the last is the mask, or the group's if there is none. Each has a tag, rights and an id.
type acl []byte

const aclHeaderBytes, aclEntryBytes, aclRightsAt = 4, 8, 2

// rights returns those that the mode shows, from its lowest bits upwards.
func (a acl) rights() [3][]byte {
	last := len(a) - aclEntryBytes + aclRightsAt
	return [...][]byte{a[last:], a[last-aclEntryBytes:], a[aclHeaderBytes+aclRightsAt:]}
}

func (a acl) mode() (mode uint32) {
	for i, rights := range a.rights() {
		mode |= uint32(binary.LittleEndian.Uint16(rights)) << (3 * i)
	}
	return mode
}

func (n *node) setMode(mode uint32) {
	n.Mode = mode
	if list, found := n.attributes[accessACL]; found {
		for i, rights := range acl(list).rights() {
			binary.LittleEndian.PutUint16(rights, uint16(mode>>(3*i)&7))
		}
	}
}

// setAccess keeps no list that says only what a mode can.
func (n *node) setAccess(list acl) {
	n.Mode = n.Mode&^0o777 | list.mode()
	if delete(n.attributes, accessACL); len(list) > aclHeaderBytes+3*aclEntryBytes {
		n.setAttribute(accessACL, list)
	}
}

// inherit narrows a new node's mode by its directory's default list, or else by the umask.
func (n *node) inherit(dir *node, umask uint32) {
	list, found := dir.attributes[defaultACL]
	if !found {
		n.Mode &^= umask
		return
	}
	asked := n.Mode
	n.setAccess(list)
	if n.setMode(n.Mode & asked); n.IsDir() {
		n.setAttribute(defaultACL, list)
	}
}
