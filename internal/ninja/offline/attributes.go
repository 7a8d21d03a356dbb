package offline

// This file hands on the extended attributes that a step can set.

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// attributes are a file's, sorted. Their type is Path since they may hold any bytes.
type attributes []attribute

type attribute struct{ Name, Value Path }

func readAttributes(path Path, info fs.FileInfo) (attributes, error) {
	if !info.IsDir() && !info.Mode().IsRegular() || !mayHaveAttributes(path) {
		return nil, nil
	}
	if size, _ := unix.Llistxattr(string(path), nil); size <= 0 { // a file system may have none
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
