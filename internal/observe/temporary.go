package observe

// Temporary files have random names, and a Record that listed them would never repeat. But nothing shows that a name was
// random. So a Record holds the name's shape, and the Fingerprint covers every name of that shape in the directory.

import (
	"path"
	"sort"
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
)

// keptBytes is how much of the start of a name its shape keeps. GCC's temporary files begin with "cc", and ar's with "st".
const keptBytes = 2

// Shape puts an X for each byte of a path's last name that may have been drawn at random.
func Shape(name string) string {
	shape := []byte(name)
	for i := strings.LastIndexByte(name, '/') + 1 + keptBytes; i < len(shape); i++ {
		if isAlphanumeric(shape[i]) || shape[i] == '_' {
			shape[i] = 'X'
		}
	}
	return string(shape)
}

func isAlphanumeric(b byte) bool { return 'a' <= b|0x20 && b|0x20 <= 'z' || '0' <= b && b <= '9' }

// appendAlike lists the names in a directory that have the shape of a path's last.
func (c *cursor) appendAlike(out []byte, shaped string) []byte {
	if dir, _ := c.find(path.Dir(shaped)); dir != nil && dir.Kind == content.KindDirectory {
		entries, shape := c.open(dir.Ref), path.Base(shaped)
		start := shape[:min(len(shape), keptBytes)]
		first := sort.Search(len(entries), func(i int) bool { return entries[i].Name >= start })
		for i := first; i < len(entries) && strings.HasPrefix(entries[i].Name, start); i++ {
			if name := entries[i].Name; len(name) == len(shape) && Shape(name) == shape {
				out = appendText(out, name)
			}
		}
	}
	return appendText(out, "")
}
