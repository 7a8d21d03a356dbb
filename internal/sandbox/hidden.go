package sandbox

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// CheckHidden refuses a file or directory that steps could read, since it lies in one of the system's
// paths. It sees through symbolic links and bind mounts.
func CheckHidden(name string, system []string) error {
	name, err := filepath.Abs(name)
	if err == nil {
		name, err = filepath.EvalSymlinks(name)
	}
	if errors.Is(err, fs.ErrNotExist) { // as for the pipe behind /dev/stdin
		return nil
	} else if err != nil {
		return err
	}
	mounts, err := procfs.GetMounts()
	if err != nil {
		return err
	}
	for _, alias := range aliases(name, mounts) {
		if slices.ContainsFunc(system, func(dir string) bool { return holds(dir, alias) }) {
			return fmt.Errorf("every step could read %s, at %s among the system directories: move it", name, alias)
		}
	}
	return nil
}

// aliases lists the paths at which mounts show what is at name, which has no links. It is among them.
func aliases(name string, mounts []*procfs.MountInfo) []string {
	// move returns where a path is if the directory from appears at to.
	move := func(name, from, to string) (string, bool) {
		from = strings.TrimSuffix(unescape(from), "/")
		return path.Join(unescape(to), strings.TrimPrefix(name, from)), holds(from, name)
	}
	found := []string{name}
	var home *procfs.MountInfo
	var inside string // the path in its file system
	for _, m := range mounts {
		if at, ok := move(name, m.MountPoint, m.Root); ok && (home == nil || len(m.MountPoint) >= len(home.MountPoint)) {
			home, inside = m, at
		}
	}
	for _, m := range mounts {
		if at, ok := move(inside, m.Root, m.MountPoint); ok && home != nil && m.MajorMinorVer == home.MajorMinorVer {
			found = append(found, at)
		}
	}
	return found
}

// unescape undoes the octal escapes of mountinfo.
func unescape(field string) string {
	if text, err := strconv.Unquote(`"` + strings.ReplaceAll(field, `"`, `\"`) + `"`); err == nil {
		return text
	}
	return field
}
