package image

import (
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// systemPatterns name what tools need. The rest of /etc differs between equal machines, and holds secrets.
var systemPatterns = []string{
	"/usr", "/bin", "/sbin", "/lib", "/lib32", "/lib64", "/libx32",
	"/etc/alternatives", "/etc/ld.so.cache", "/etc/ld.so.conf", "/etc/ld.so.conf.d", "/etc/ld-musl-*.path",
	"/etc/os-release", "/etc/java", "/etc/java-*",
	"/etc/debian_version", "/etc/alpine-release", "/etc/arch-release", // by these, CMake and Meson choose lib or lib64
}

// machinesOwn are the names in /etc that describe one machine, and stay out although the system links to them.
var machinesOwn = []string{
	"localtime", "timezone", "environment", "machine-id", "resolv.conf", "mtab", "hostname", "hosts", "passwd", "group",
	"nsswitch.conf", "protocols", "services",
	// The first holds certificates that were made on the machine, and the second the time of its making.
	"ssl/certs", "ssl/certs/java/cacerts",
}

// SystemPaths returns the paths of this machine that steps see by default, without what those link to in /etc.
func SystemPaths() []string { return Options{}.paths() }

// paths returns those that exist.
func (o Options) paths() (paths []string) {
	if o.Paths != nil {
		return slices.DeleteFunc(slices.Clone(o.Paths), func(path string) bool {
			_, err := examine(unix.AT_FDCWD, o.root+path)
			return isAbsent(err)
		})
	}
	for _, pattern := range systemPatterns {
		matches, _ := filepath.Glob(o.root + pattern) // fails only for a malformed pattern
		for _, match := range matches {
			paths = append(paths, strings.TrimPrefix(match, o.root))
		}
	}
	return paths
}

// linkedSetting returns what a link needs of /etc, or "": its target, or the first link on the way there.
func (o Options) linkedSetting(link, target string) string {
	if !filepath.IsAbs(target) {
		target = filepath.Join(filepath.Dir(link), target)
	}
	below, inEtc := strings.CutPrefix(filepath.Clean(target), "/etc/")
	names := strings.Split(below, "/")
	if !inEtc || slices.Contains(machinesOwn, names[0]) || slices.Contains(machinesOwn, below) {
		return ""
	}
	path := "/etc"
	for _, name := range names {
		path += "/" + name
		if stat, err := examine(unix.AT_FDCWD, o.root+path); err != nil || !isPublic(&stat) {
			return ""
		} else if stat.Mode&unix.S_IFMT == unix.S_IFLNK {
			break
		}
	}
	return path
}

// isPublic reports whether everybody may read something, and it is of a kind that a tree can hold.
func isPublic(stat *unix.Statx_t) bool {
	switch stat.Mode & unix.S_IFMT {
	case unix.S_IFDIR:
		return stat.Mode&0o555 == 0o555
	case unix.S_IFREG:
		return stat.Mode&0o444 == 0o444
	}
	return stat.Mode&unix.S_IFMT == unix.S_IFLNK
}
