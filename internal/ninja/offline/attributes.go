package offline

// This file hands on the extended attributes that a step can set.

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
)

// attributes are a file's, sorted. Their type is Path since they may hold any bytes.
type attributes []attribute

type attribute struct{ Name, Value Path }

// hasAttributes takes a file or a directory. A file system may have none.
func hasAttributes(path Path) bool {
	file, err := tracer.OpenUnseen(string(path), unix.O_RDONLY)
	if err != nil { // so it is no untouched input
		size, _ := unix.Llistxattr(string(path), nil)
		return size > 0
	}
	defer file.Close()
	size, _ := unix.Flistxattr(int(file.Fd()), nil)
	return size > 0
}

func readAttributes(path Path, info fs.FileInfo) (attributes, error) {
	if !info.IsDir() && !info.Mode().IsRegular() || !hasAttributes(path) {
		return nil, nil
	}
	const mostBytes = 64 << 10 // of a list or a value
	buffer := make([]byte, mostBytes)
	size, err := unix.Llistxattr(string(path), buffer)
	var found attributes
	for _, name := range slices.Sorted(strings.SplitSeq(string(buffer[:max(size, 0)]), "\x00")) {
		if name == "system.posix_acl_default" { // it would decide the modes that compiles leave
			return nil, fmt.Errorf("%s has a default ACL, which no step can hand on", path)
		} else if err == nil && (strings.HasPrefix(name, "user.") && !strings.HasPrefix(name, "user.overlay.") || name == "system.posix_acl_access") {
			size, err = unix.Lgetxattr(string(path), name, buffer)
			found = append(found, attribute{Path(name), Path(buffer[:max(size, 0)])})
		}
	}
	if err != nil {
		return nil, fmt.Errorf("read the extended attributes of %s: %w", path, err)
	}
	return found, nil
}

func (a attributes) write(path string) error {
	var errs []error
	for _, one := range a {
		if err := unix.Lsetxattr(path, string(one.Name), []byte(one.Value), 0); err != nil {
			errs = append(errs, fmt.Errorf("set the extended attribute %s of %s: %w", one.Name, path, err))
		}
	}
	return errors.Join(errs...)
}
