package datadir

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/rpc/rpctest"
)

func TestRotInAVersionDoesNotPassForALaterRelease(t *testing.T) {
	config := rpctest.NewCluster(t, 1, 1).NodeConfig(trust.RoleCache, 0)
	config.Dir = t.TempDir()
	if err := Claim(config.Dir, config.Role, "farm"); err != nil {
		t.Fatal(err)
	}
	roster, members := cluster.OpenRoster(config), config.Members
	members.Revision++
	roster.Learn(members)
	rpc.OpenGate(config, roster).Learn(trust.Revocations{"ada": 1})
	for _, name := range []string{markPath("", config.Role), cluster.RosterFile, rpc.RevocationsFile} {
		path := filepath.Join(config.Dir, name)
		data, _ := os.ReadFile(path)
		rotten := bytes.Replace(data, []byte(`"version": 1`), []byte(`"version": 3`), 1)
		if err := os.WriteFile(path, rotten, 0o600); err != nil || bytes.Equal(rotten, data) {
			t.Fatalf("%s did not rot (%v)", name, err)
		}
		if err := Claim(config.Dir, config.Role, "farm"); err != nil {
			t.Error(err)
		}
	}
}

func TestNorDoesRotInAVersionAndElsewhere(t *testing.T) {
	dir := t.TempDir()
	if err := Claim(dir, trust.RoleCache, "farm"); err != nil {
		t.Fatal(err)
	}
	path := markPath(dir, trust.RoleCache)
	data, _ := os.ReadFile(path)
	if !bytes.Contains(data, []byte(`"version": 1`)) {
		t.Fatal("a new version needs a checksum of another length: see hasRottenVersion")
	}
	for bit := range 8 * len(data) {
		rotten := bytes.Replace(data, []byte(`"version": 1`), []byte(`"version": 5`), 1)
		rotten[bit/8] ^= 1 << (bit % 8)
		if err := errors.Join(os.WriteFile(path, rotten, 0o600), Check(dir, trust.RoleCache)); err != nil {
			t.Fatalf("%q: %v", rotten, err)
		}
	}
}
