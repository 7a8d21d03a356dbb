package trees

import (
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

func TestOnlyASealersPathsMayBeLonger(t *testing.T) {
	longest := strings.Repeat("d/", MaxPathBytes/2-1) + "ff"
	changes := step.SealingRemoved + "/" + step.ChangesName + "/"
	for path, fits := range map[string]bool{
		longest: true, longest + "f": false, changes + longest: true, changes + longest + "f": false,
	} {
		mounts := []content.Mount{{Path: path, Node: content.File(content.Empty, false)}}
		_, err := NewCache(nil).Load(t.Context(), mounts)
		if (err == nil) != fits || !fits && !strings.HasSuffix(err.Error(), "more than 3072 bytes in one path") {
			t.Errorf("%.30s, of %d bytes: %v", path, len(path), err)
		}
	}
}
