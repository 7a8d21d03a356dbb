package image

import (
	"crypto/sha256"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
)

// Appearance stands for what the host's own files show a step beyond the Tree: the times of their last writes, their
// modes and links, whether they are its own, and the names of those that it may not read. The first call looks at all.
func (s *System) Appearance() content.Digest {
	s.live.appeared.Do(func() {
		hash, uid, gid := sha256.New(), uint32(os.Geteuid()), uint32(os.Getegid())
		hash.Write(fmt.Appendf(nil, "%q", s.Hidden))
		if s.walk(func(path string, _ content.Node) error {
			stat, err := examine(unix.AT_FDCWD, s.root+path)
			written := nanoseconds(stat.Mtime)
			hash.Write(fmt.Appendln(nil, written, stat.Mode, stat.Nlink, stat.Uid == uid, stat.Gid == gid))
			return err
		}) != nil {
			s.wire.trip()
		}
		s.live.appearance = content.Digest(hash.Sum(nil))
	})
	return s.live.appearance
}
