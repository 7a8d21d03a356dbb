package staging

import (
	"errors"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/localcache/trees"
	"github.com/quarrylabs/quarry/internal/step"
)

// ErrSmallDisk comes with a failure that a builder with a larger disk would not have.
var ErrSmallDisk = errors.New("the builder's disk is too small")

// A SmallDiskError is an ErrSmallDisk that has the disk's size.
type SmallDiskError struct{ Bytes int64 }

func (SmallDiskError) Error() string { return ErrSmallDisk.Error() }
func (SmallDiskError) Unwrap() error { return ErrSmallDisk }

// checkFit refuses files that even an empty disk could not hold. Fetching them would push out all others, and make the
// builder sick.
func (s *Stager) checkFit(r Request) error {
	image := trees.Empty
	if r.Root != nil && r.Host == nil {
		image = r.Root
	}
	most := r.Inputs.Bytes + image.Bytes
	if most <= mostCopiedBytes {
		return nil
	}
	disk, err := s.Blobs.DiskBytes()
	if err != nil || most <= disk {
		return err
	}
	seen := map[content.Node]bool{}
	bytes := distinctBytes(r.Inputs, seen) + distinctBytes(image, seen)
	if bytes <= disk {
		return nil
	}
	const format = "the step's inputs and image take %d MiB, and its builder's whole disk has %d MiB"
	return errors.Join(step.Fail(step.LimitExceeded, format, bytes>>20, disk>>20), SmallDiskError{disk})
}

func distinctBytes(tree *trees.Tree, seen map[content.Node]bool) (bytes int64) {
	for i, entry := range tree.Entries {
		if entry.Executable = false; seen[entry.Node] {
			continue
		}
		seen[entry.Node] = true
		if child := tree.Children[i]; child != nil {
			bytes += distinctBytes(child, seen)
		} else if entry.Kind == content.KindFile {
			bytes += entry.Size
		}
	}
	return bytes
}
