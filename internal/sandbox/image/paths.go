package image

import (
	"path/filepath"
	"slices"
	"sync"
)

// systemPatterns name what tools need. The rest of /etc differs between equal
// machines, and holds secrets.
var systemPatterns = []string{
	"/usr", "/bin", "/sbin", "/lib", "/lib32", "/lib64", "/libx32",
	"/etc/alternatives", "/etc/ld.so.cache", "/etc/ld.so.conf", "/etc/ld.so.conf.d", "/etc/ld-musl-*.path",
	"/etc/os-release", "/etc/java", "/etc/java-*",
}

// SystemPaths returns the paths of this machine that steps see by default. They
// stay the same while the process lives, so that no step sees one that is not hashed.
func SystemPaths() []string { return slices.Clone(systemPaths()) }

var systemPaths = sync.OnceValue(func() (paths []string) {
	for _, pattern := range systemPatterns {
		matches, _ := filepath.Glob(pattern) // fails only for a malformed pattern
		paths = append(paths, matches...)
	}
	return paths
})
