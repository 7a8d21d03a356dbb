package filetree

import (
	"iter"
	"os"
	"path/filepath"
	"strings"
)

// maxLinks is how many links the kernel follows in one path.
const maxLinks = 40

// Way yields each place that the kernel passes to reach an absolute path, the links and the end included. No link comes before a place's last name.
func Way(absolute string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for at, rest, links := "/", strings.Split(absolute, "/"), 0; len(rest) > 0 && links <= maxLinks; {
			next := filepath.Join(at, rest[0])
			if !yield(next) {
				return
			}
			target, err := os.Readlink(next)
			if err != nil {
				at, rest = next, rest[1:]
				continue
			}
			if rest, links = append(strings.Split(target, "/"), rest[1:]...), links+1; filepath.IsAbs(target) {
				at = "/"
			}
		}
	}
}
