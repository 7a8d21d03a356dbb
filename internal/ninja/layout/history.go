package layout

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"time"
)

// Versions returns the texts that a file has had in the commits that were checked out since a time, oldest first.
// They are complete if git's log of HEAD goes back that far.
func Versions(name string, since time.Time) (texts []string, complete bool) {
	dir := path.Dir(name)
	moves, _ := git(dir, "", "log", "--walk-reflogs", "-z", "--no-show-signature", "--date=unix", "--format=%gd %H")
	var wanted []string
	for _, move := range moves { // the last comes first, and with no repository there is none
		var when int64
		var commit string
		if _, err := fmt.Sscanf(move, "HEAD@{%d} %s", &when, &commit); err != nil {
			return nil, false
		}
		wanted, complete = append(wanted, commit+":./"+path.Base(name)+"\n"), when <= since.Unix()
		if when < since.Unix() {
			break
		}
	}
	slices.Reverse(wanted)
	found, _ := git(dir, strings.Join(wanted, ""), "cat-file", "--batch-check=%(objecttype) %(objectname)")
	read := map[string]bool{}
	for line := range strings.Lines(strings.Join(found, "")) {
		if blob, is := strings.CutPrefix(strings.TrimSpace(line), "blob "); is && !read[blob] {
			text, err := git(dir, "", "cat-file", "blob", blob)
			read[blob], texts, complete = true, append(texts, strings.Join(text, "")), complete && err == nil
		}
	}
	return texts, complete
}
