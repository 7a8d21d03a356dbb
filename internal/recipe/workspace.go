package recipe

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/step"
)

// MaxMounts bounds the mounts of one workspace.
const MaxMounts = 64

// A mount can be none of sharedDirectories, and can neither be nor lie in one of systemDirectories.
var (
	sharedDirectories = []string{"/", "/tmp", "/usr"}
	systemDirectories = []string{"/bin", "/dev", "/etc", "/lib", "/lib32", "/lib64", "/libx32", "/proc", "/sbin"}
)

// sharedMemory is the exception: people keep checkouts there.
const sharedMemory = "/dev/shm/"

var (
	errRelative    = errors.New("it must be absolute")
	errNotTopLevel = errors.New("it must name one top-level directory of the inputs")
)

// CheckMountName says why name cannot be a mount's, or returns nil.
func CheckMountName(name string) error {
	if !IsEntryName(name) || len(name) > MaxNameBytes {
		return errNotTopLevel
	}
	return nil
}

// CheckMountPath says why nothing can be mounted at path, or returns nil.
func CheckMountPath(path string) error {
	if slices.Contains(sharedDirectories, path) {
		return errors.New("it would hide a directory that every step needs")
	}
	for _, system := range systemDirectories {
		if step.Within(path, system) && !strings.HasPrefix(path, sharedMemory) {
			return fmt.Errorf("%s belongs to the system", system)
		}
	}
	return checkAbsolute(path)
}

func checkAbsolute(path string) error {
	names, absolute := strings.CutPrefix(path, "/")
	if !absolute {
		return errRelative
	}
	switch err := CheckPath(names); {
	case names == "." || errors.Is(err, errLeaves) || errors.Is(err, errAbsolute):
		return errUnclean
	default:
		return err
	}
}

// CheckWorkspace returns nil if sealing could have made w.
func CheckWorkspace(w *step.Workspace) error {
	if len(w.Mounts) > MaxMounts {
		return fmt.Errorf("a workspace may have at most %d mounts", MaxMounts)
	}
	for i, mount := range w.Mounts {
		if err := errors.Join(CheckMountName(mount.Name), CheckMountPath(mount.Path)); err != nil {
			return fmt.Errorf("bad mount %q at %q: %w", mount.Name, mount.Path, err)
		}
		for _, other := range w.Mounts[:i] {
			if other.Name >= mount.Name {
				return errNotCanonical
			}
			if step.Within(mount.Path, other.Path) || step.Within(other.Path, mount.Path) {
				return fmt.Errorf("the mounts %q at %q and %q at %q overlap", other.Name, other.Path, mount.Name, mount.Path)
			}
		}
	}
	if w.Root != "" {
		if err := CheckMountName(w.Root); err != nil {
			return fmt.Errorf("bad root %q: %w", w.Root, err)
		}
		if len(w.Mounts) == 0 || slices.ContainsFunc(w.Mounts, func(mount step.Place) bool { return mount.Name == w.Root }) {
			return fmt.Errorf(`the root %q needs "mounts", and cannot be one of them`, w.Root)
		}
	}
	if _, inside := w.InTree(w.Dir); !inside {
		return fmt.Errorf(`the working directory %q must lie in a mount, or without "mounts" in %s`, w.Dir, step.DefaultDir)
	}
	if err := checkAbsolute(w.Dir); err != nil {
		return fmt.Errorf("bad working directory %q: %w", w.Dir, err)
	}
	return cmp.Or(checkWrapper(w.Wrapper), checkPathsInMounts(w))
}

func checkWrapper(w step.Wrapper) error {
	if hasCondition := w.IfTwins || len(w.IfPresent) > 0; !hasCondition && len(w.Run) == 0 {
		return nil
	} else if !hasCondition || len(w.Run) == 0 || w.Run[0] == "" {
		return errors.New(`a "wrapper" needs a program in "run", and "if_present" or "if_twins"`)
	}
	for _, word := range w.Run {
		if err := CheckArgument(word); err != nil {
			return fmt.Errorf("bad argument of the wrapper: %w", err)
		}
	}
	return nil
}

func checkPathsInMounts(w *step.Workspace) error {
	paths := slices.Concat(w.Directories, w.Discard, w.Wrapper.IfPresent)
	if w.Portable && len(paths)+len(w.Wrapper.Run) > 0 {
		return errors.New(`a portable workspace takes no "directories", "discard" or "wrapper"`)
	}
	for _, path := range paths {
		if err := checkAbsolute(path); err != nil {
			return fmt.Errorf("bad path %q: %w", path, err)
		} else if !slices.ContainsFunc(w.Places(), func(p step.Place) bool { return step.Within(path, p.Path) }) {
			return fmt.Errorf("the path %q must lie in a mount", path)
		}
	}
	return nil
}
