package gocacheprog

import (
	"os"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
)

func TestANewCoverageProfileIsNoEdit(t *testing.T) {
	testkit.KnownBug(t, "go-keeps-back-after-a-new-file", "nothing would be shared")
	t.Chdir(t.TempDir())
	t.Setenv("GOWORK", "off")
	t.Setenv("GOROOT", t.TempDir())
	if err := os.WriteFile("go.mod", []byte("module m\n"), 0o644); err != nil {
		t.Fatal(err)
	}
	w := beginWatch()
	if err := os.WriteFile("coverage.out", nil, 0o644); err != nil {
		t.Fatal(err)
	}
	if err := w.check(); err != nil {
		t.Errorf("nothing would be shared: %v", err)
	}
}
