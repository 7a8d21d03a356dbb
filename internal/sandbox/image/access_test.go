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

func TestAnOwnerCountsWhereAStepCanTell(t *testing.T) {
	user, group, groups := ownUser, ownGroup, ownGroups
	t.Cleanup(func() { ownUser, ownGroup, ownGroups = user, group, groups })
	for _, c := range []struct {
		path   string
		mode   os.FileMode
		member bool // whether it matters that its group is among the builder's others
	}{
		{"usr/bin/cc", 0o644, false},
		{"usr/bin/cc", 0o775, false},
		{"usr/bin/cc", 0o600, false},
		{"usr/bin/cc", 0o744, false},
		{"usr/bin/cc", 0o640, true},
		{"usr/lib", 0o700, false},
	} {
		m := newMachine(t)
		must(t, os.Chmod(m.root+"/"+c.path, c.mode))
		m.options.Paths = []string{m.root + "/" + c.path}
		as := func(user, group int, groups []int) content.Digest {
			ownUser, ownGroup, ownGroups = user, group, groups
			return m.scan()
		}
		owner, inGroup, member, stranger := as(user, group, groups), as(user+1, group, groups), as(user+1, group+1, groups), as(user+1, group+1, nil)
		if owner == inGroup || inGroup == member || (member != stranger) != c.member || stranger != as(user+2, group+2, nil) {
			t.Errorf("%s with mode %o: its owner counts: %t; its group: %t; membership: %t", c.path, c.mode, owner != inGroup, inGroup != member, member != stranger)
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
