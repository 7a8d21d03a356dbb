package content

import (
	"errors"
	"strconv"
	"strings"
	"testing"
)

func TestLinkTargetsCountAgainstAMergesLimit(t *testing.T) {
	for target, want := range map[string]error{"short": nil, strings.Repeat("x", 4000): ErrMergeTooLarge} {
		var mounts []Mount
		for i := range 100 {
			mounts = append(mounts, Mount{Path: strconv.Itoa(i), Node: Link(target)})
		}
		if _, _, err := MergeWithin(1000, mounts, nil); !errors.Is(err, want) {
			t.Errorf("targets of %d bytes: got %v, want %v", len(target), err, want)
		}
	}
}
