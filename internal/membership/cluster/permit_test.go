package cluster

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestAPermitIsSpentUnderAllItsNames(t *testing.T) {
	original, linked := t.TempDir(), t.TempDir()
	path, permit := filepath.Join(original, PermitFile), FoundingPermit{Version: Version, Authority: "ours"}
	if err := errors.Join(WriteFile(path, permit), permit.Pin(path), os.Link(path, filepath.Join(linked, PermitFile)), SpendPermit(original)); err != nil {
		t.Fatal(err)
	}
	for _, dir := range []string{original, linked} {
		if holds, err := HeldPermit(dir, "ours"); holds != NoPermit || err != nil {
			t.Errorf("%s holds a permit: %v, %v", dir, holds, err)
		}
	}
}
