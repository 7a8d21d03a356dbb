package node

import (
	"encoding/json"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/cache/disk"
	"github.com/quarrylabs/quarry/internal/ledger/provenance"
	"github.com/quarrylabs/quarry/internal/ledger/witness"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
)

// A setup is a cluster, as the machine of one of its cache nodes knows it.
type setup struct {
	key, address string
	bucket       bool
}

func (s setup) Cluster() string            { return s.key }
func (setup) Identify(string) string       { return "" }
func (setup) Remember(provenance.Bookmark) {}
func (setup) Recall() provenance.Bookmark  { return provenance.Bookmark{} }

// start does to a directory what a node does. An earlier release leaves no owner.
func (s setup) start(t *testing.T, fs vfs.FS, released bool) (*owner, error) {
	config := &cluster.NodeConfig{Dir: "/data"}
	if config.Caches = []cluster.Member{{Name: "cache-1", Address: s.address}}; s.bucket {
		config.Bucket.URL = "https://s3.example.com/bucket"
	}
	o, err := claimDirectory(fs, config, s)
	if err != nil {
		return nil, err
	}
	if !s.bucket {
		store, err := disk.Open(fs, config.Dir)
		if err != nil {
			t.Fatal(err)
		}
		defer store.Close()
	}
	if !released {
		o.save(fs, config.Dir)
	}
	server, err := witness.Open(fs, fs.PathJoin(config.Dir, witness.Dir), s, 1)
	if err != nil {
		t.Fatal(err)
	}
	server.Close()
	return o, nil
}

func TestANodeTakesOnlyADirectoryOfItsOwnCluster(t *testing.T) {
	own, gateway := setup{"a", "here:1", false}, setup{"a", "here:1", true}
	newKey, other := setup{"b", "here:1", false}, setup{"b", "there:1", false}
	for name, c := range map[string]struct {
		first    setup
		released bool
		next     setup
		refusal  string
		held     bool
	}{
		"a restart":                   {first: own, next: own},
		"a moved member":              {first: own, next: setup{"a", "there:1", false}},
		"a new key":                   {first: own, next: newKey},
		"another cluster":             {first: own, next: other, refusal: "belongs to another cluster"},
		"an upgrade":                  {first: own, released: true, next: own},
		"a released one, another key": {first: own, released: true, next: other, held: true},
		"a gateway":                   {first: gateway, next: gateway},
		"a bucket left out":           {first: gateway, next: newKey, refusal: "name that bucket"},
		"a released gateway":          {first: gateway, released: true, next: gateway},
		"a released bucket, left out": {first: gateway, released: true, next: newKey, refusal: "name that bucket"},
	} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMem()
			if _, err := c.first.start(t, fs, c.released); err != nil {
				t.Fatal(err)
			}
			for range 2 {
				o, err := c.next.start(t, fs, false)
				if (err != nil) != (c.refusal != "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
					t.Fatalf("got %v", err)
				}
				if err == nil && o.HeldUntil.After(time.Now()) != c.held {
					t.Errorf("collection is held until %v", o.HeldUntil)
				}
			}
			if o, err := c.first.start(t, fs, false); err != nil || !o.HeldUntil.IsZero() {
				t.Errorf("back with its first cluster: %+v, %v", o, err)
			}
		})
	}
}

func TestANewKeyHasTheNamesThatTheNodeHasHeardOf(t *testing.T) {
	list := func(revision uint64, name string) cluster.Members {
		return cluster.Members{
			Revision: revision, Schedulers: []cluster.Member{{Name: "scheduler-1", Address: "here:2"}},
			Caches: []cluster.Member{{Name: name, Address: "here:1"}},
		}
	}
	config := &cluster.NodeConfig{Dir: t.TempDir()}
	heard, err := json.Marshal(struct {
		Version int `json:"version"`
		cluster.Members
	}{cluster.Version, list(3, "cache-2")})
	if err := errors.Join(err, os.WriteFile(config.Dir+"/"+cluster.RosterFile, heard, 0o600)); err != nil {
		t.Fatal(err)
	}
	for name, fits := range map[string]bool{"cache-1": false, "cache-2": true} {
		if config.Members = list(0, name); mayBeNewKey(config, addressesOf(config.Members)) != fits {
			t.Errorf("a file with %s is misjudged", name)
		}
	}
}
