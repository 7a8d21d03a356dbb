package rpc

import (
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/quarrylabs/quarry/internal/membership/trust"
)

// All of these say version 1. Their fields tell them apart.
func TestEachReleasesRevocationsAreRecalled(t *testing.T) {
	const (
		second = `{"version": 1, "revoked": {"ada": 2}}`
		fourth = `{"version": 1, "revoked": {"ada": 2},
			"checksum": "sha256:3743da3d68d981e878c227df207cd5cec2294a182c7c59e1dc9cc4999e17879e"}`
		fifth = `{"version": 1, "authority": "ours", "revoked": {"ada": 117913978011650},
			"checksum": "sha256:c4dd6184c557b212bc88713dc63bf3c2dbd482fb248e57959ee6f9416a817279"}`
	)
	for name, test := range map[string]struct {
		file, authority string
		want            trust.Revocations
	}{
		"the second's and the third's":  {second, "ours", trust.Revocations{"ada": 2}},
		"the fourth's":                  {fourth, "ours", trust.Revocations{"ada": 2}},
		"the fifth's":                   {fifth, "ours", trust.Revocations{"ada": 117913978011650}},
		"the fifth's under another key": {fifth, "new", nil},
	} {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, RevocationsFile), []byte(test.file), 0o600); err != nil {
			t.Fatal(err)
		}
		if got := RecallRevocations(dir, test.authority); !maps.Equal(got, test.want) || got != nil && got.Times("ada") != 2 {
			t.Errorf("%s: got %v, want %v", name, got, test.want)
		}
	}
}
