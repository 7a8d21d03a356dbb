package disk

import (
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestTheBallastReplacesNoFileOfTheOperators(t *testing.T) {
	dir := t.TempDir()
	check(t, os.WriteFile(dir+"/ballast", []byte("only copy"), 0o600))
	s, err := Open(vfs.Default, dir)
	check(t, err)
	defer s.Close()
	s.TendBallast()
	if text, err := os.ReadFile(dir + "/ballast"); string(text) != "only copy" {
		t.Errorf("it now has %d bytes: %v", len(text), err)
	}
}
