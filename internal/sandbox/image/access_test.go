package image

import (
	"cmp"
	"encoding/binary"
	"os"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
)

func TestAnOwnerCountsWhereItDecidesWhatAStepMayDo(t *testing.T) {
	user, groups := ownUser, ownGroups
	t.Cleanup(func() { ownUser, ownGroups = user, groups })
	for _, c := range []struct {
		path         string
		mode         os.FileMode
		owner, group bool // whether it matters
	}{
		{"usr/bin/cc", 0o644, false, false},
		{"usr/bin/cc", 0o775, false, false},
		{"usr/bin/cc", 0o600, true, false},
		{"usr/bin/cc", 0o744, true, false},
		{"usr/bin/cc", 0o640, false, true},
		{"usr/lib", 0o700, true, false},
	} {
		m := newMachine(t)
		must(t, os.Chmod(m.root+"/"+c.path, c.mode))
		m.options.Paths = []string{m.root + "/" + c.path}
		ownUser, ownGroups = user, groups
		asOwner := m.scan()
		ownUser++
		asMember := m.scan()
		ownGroups = nil
		if owner, group := asOwner != asMember, asMember != m.scan(); owner != c.owner || group != c.group {
			t.Errorf("%s with mode %o: its owner counts: %t; its group: %t", c.path, c.mode, owner, group)
		}
	}
}

func TestAnAccessControlListCountsWhereItDecidesWhatAStepMayDo(t *testing.T) {
	user, groups := ownUser, ownGroups
	t.Cleanup(func() { ownUser, ownGroups = user, groups })
	const owner, namedUser, owningGroup, namedGroup, mask, others = 0x01, 0x02, 0x04, 0x08, 0x10, 0x20
	for _, path := range []string{"usr/bin/cc", "usr/lib"} {
		m := newMachine(t)
		m.options.Paths = []string{m.root + "/" + path}
		// Each list gives the mode 755.
		with := func(tag, rights uint16, id int) content.Digest {
			entries := [][2]uint16{{owner, 7}, {owningGroup, 5}, {mask, 5}, {others, 5}, {tag, rights}}
			slices.SortFunc(entries, func(a, b [2]uint16) int { return cmp.Compare(a[0], b[0]) })
			list := binary.LittleEndian.AppendUint32(nil, 2)
			for _, e := range entries {
				list = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(list, uint32(e[1])<<16|uint32(e[0])), uint32(id))
			}
			if err := unix.Setxattr(m.options.Paths[0], "system.posix_acl_access", list, 0); err != nil {
				t.Skip("no such list can be set here:", err)
			}
			return m.scan()
		}
		ownUser, ownGroups = user+1, []int{os.Getegid() + 1}
		must(t, os.Chmod(m.options.Paths[0], 0o755))
		plain := m.scan()
		if with(namedUser, 4, ownUser) == plain || with(namedGroup, 1, ownGroups[0]) == plain {
			t.Errorf("%s: a list that takes a right from steps does not count", path)
		}
		if with(namedUser, 0, ownUser+1) != plain || with(namedGroup, 7, ownGroups[0]) != plain {
			t.Errorf("%s: a list counts that changes nothing for steps", path)
		}
	}
}
