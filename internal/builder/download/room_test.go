package download

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/builder/shortage"
	"github.com/quarrylabs/quarry/internal/step"
)

func TestAURLThatWouldFillTheDiskLeavesTheOthersTheirTurn(t *testing.T) {
	endless, sound, c := newSite(t), newSite(t), NewClient(nil)
	endless.body = bytes.Repeat([]byte("x"), 1<<16)
	c.checkDisk = func(dir string) error {
		if file, err := os.Stat(filepath.Join(dir, "download")); err != nil || file.Size() < 2<<20 {
			return err
		}
		return shortage.ErrDiskFull
	}
	request := endless.request(t, "/ok/endless")
	request.MaxBytes = 16 << 20
	_, err := c.Fetch(t.Context(), request)
	if _, final := errors.AsType[*step.Failure](err); final || errors.Is(err, shortage.ErrDiskFull) ||
		err == nil || !strings.Contains(err.Error(), "/ok/endless: the builder's disk had no room") {
		t.Errorf("got %v, want a fault that names the URL, and leaves the builder sound", err)
	}
	request.URLs = append(request.URLs, sound.URL+"/ok/a")
	request.Allowed = append(request.Allowed, sound.prefix(t, "/ok"))
	expectFile(t, c, request, "out", right)
}
