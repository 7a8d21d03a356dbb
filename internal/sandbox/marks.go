package sandbox

// A builder without FUSE cannot make a volume, so its Spaces on disk are directories.
// Emptying a builder's directory is the loss of its disk, and must cost no right answer. Whatever removes a tree takes
// each directory in the order of its listing or of its names. Invariant: a Space on disk comes first in neither, so one
// of the marks beside it goes before any of its files.

import (
	"errors"
	"fmt"
	"os"
	"slices"
)

// placeOnDisk makes an empty directory two levels below parent, and the marks beside it.
func placeOnDisk(parent string) (dir string, marks []string, err error) {
	holder, err := os.MkdirTemp(parent, "space")
	if err != nil {
		return "", nil, err
	}
	defer func() {
		if err != nil {
			_ = RemoveAll(holder) // or else the next builder to start there does
		}
	}()
	names := []string{"a", "b", "c"}
	for _, name := range names {
		err = errors.Join(err, os.Mkdir(holder+"/"+name, 0o700))
	}
	listed, listErr := listing(holder)
	chosen := "c"
	if slices.Index(listed, chosen) == 0 {
		chosen = "b"
	}
	for _, name := range names {
		if name != chosen { // a file, since some remove nothing else
			mark := holder + "/" + name + "/mark"
			marks, err = append(marks, mark), errors.Join(err, os.WriteFile(mark, nil, 0o600))
		}
	}
	return holder + "/" + chosen, marks, errors.Join(err, listErr)
}

// listing returns a directory's names in the file system's order.
func listing(dir string) ([]string, error) {
	opened, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	defer release(opened)
	return opened.Readdirnames(0)
}

// Intact fails if the disk has failed the Space by now, or the removal of a tree may have reached it.
// All that came of its files is then void.
func (s *Space) Intact() error {
	if s.volume != nil {
		return s.volume.Err()
	}
	for _, mark := range s.marks {
		if _, err := os.Lstat(mark); err != nil {
			return fmt.Errorf("the builder's directory was emptied under the step: %w", err)
		}
	}
	return nil
}
