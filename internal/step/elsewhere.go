package step

import (
	"encoding/base32"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
)

// JudgedVariable is set by quarry ninja for a portable command that it has understood in full, and which therefore
// needs no run Elsewhere. It is no field, because the last release's builders refuse a new one.
const JudgedVariable = "QUARRY_PATHS_JUDGED"

// Elsewhere returns a command of the same portable family, whose mounts lie deeper, and have other names of other
// lengths all the way. They sort the other way round, among themselves and against /usr.
// Those for which keepsLast is true end as they did.
func (c *Command) Elsewhere(keepsLast func(Place) bool) *Command {
	moved, w := *c, *c.Workspace
	moved.Workspace, moved.Run, moved.Env = &w, slices.Clone(c.Run), slices.Clone(c.Env)
	w.Mounts = slices.Clone(w.Mounts)
	for i, mount := range c.Workspace.Mounts {
		other := ""
		for name := range strings.SplitSeq(mount.Path[1:], "/") {
			other += "/" + otherName(name)
		}
		if keepsLast(mount) {
			other = path.Join(path.Dir(other), path.Base(mount.Path))
		}
		top := c.Workspace.otherTop(mount)
		if (len(top+other)-len(mount.Path))%2 == 0 { // an odd difference is not zero
			top += "0"
		}
		other = top + other
		if w.Mounts[i].Path = other; Within(c.Workspace.Dir, mount.Path) {
			w.Dir = other + c.Workspace.Dir[len(mount.Path):]
		}
	}
	from, to := c.Workspace.Spellings(), w.Spellings()
	for i, word := range c.Run {
		moved.Run[i] = to.Localise(from.Generalise(word))
	}
	for i, variable := range c.Env {
		moved.Env[i].Value = to.Localise(from.Generalise(variable.Value))
	}
	return &moved
}

func (w *Workspace) otherTop(mount Place) string {
	side, later := "z", 0
	if mount.Path > "/usr" {
		side = "a"
	}
	for _, other := range w.Mounts {
		if other.Path+"/" > mount.Path+"/" {
			later++
		}
	}
	return fmt.Sprintf("/%s%02d-elsewhere", side, later)
}

// otherName differs from name in its length, and in its first and last byte.
func otherName(name string) string {
	sum := content.Sum([]byte(name))
	middle := strings.ToLower(base32.StdEncoding.EncodeToString(sum[:]))[:9+len(name)%2]
	for _, end := range []string{"q", "x"} {
		if !strings.HasPrefix(name, end) && !strings.HasSuffix(name, end) {
			return end + middle + end
		}
	}
	return "z" + middle + "z"
}
