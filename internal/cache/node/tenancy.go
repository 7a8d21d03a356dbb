package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/cache/bucket"
	ledgerdisk "github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/ledger/provenance"
	"github.com/quarrylabs/quarry/internal/ledger/witness"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
)

const (
	// tenancyFile lies beside ownerFile, for the same reason.
	tenancyFile    = "bucket.json"
	tenancyVersion = 1
	// meetingRest is the pause between two questions about the peers' claims.
	meetingRest = time.Second
)

// A tenancy is what a gateway knows of its bucket: that it is the right one, and which claims in it are of this very
// cluster, and not of a copy. Those are the ones that it has heard of from their own nodes.
type tenancy struct {
	store     *bucket.Store
	files     vfs.FS
	dir       string
	note      tenancyNote               // for confirm, and after that for meet
	confirmed chan struct{}             // closed once the bucket is known to be the cluster's
	quietFrom atomic.Pointer[time.Time] // see mayCollect
}

type tenancyNote struct {
	Version int    `json:"version"`
	Anchor  string `json:"anchor"`
	// Disk tells the directory from a copy, to which the claims below are another cluster's.
	Disk     string            `json:"disk"`
	Claims   map[string]string `json:"claims"` // the latest of each node
	Ended    []string          `json:"ended"`  // earlier ones, which are yet to be deleted
	Checksum cluster.Checksum  `json:"checksum,omitzero"`
}

func (n tenancyNote) sum() cluster.Checksum {
	n.Checksum = ""
	return cluster.ChecksumOf(&n)
}

// openTenancy returns an error if the node's directory has served another bucket.
func openTenancy(
	ctx context.Context, store *bucket.Store, files vfs.FS, config *cluster.NodeConfig, machine provenance.Machine,
) (*tenancy, error) {
	t := &tenancy{store: store, files: files, dir: files.PathJoin(config.Dir, witness.Dir), confirmed: make(chan struct{})}
	if err := ledgerdisk.MakeDir(files, t.dir); err != nil {
		return nil, err
	}
	path := files.PathJoin(t.dir, tenancyFile)
	data, err := readNote(files, path)
	if err != nil {
		return nil, err
	}
	if json.Unmarshal(data, &t.note) != nil || t.note.sum() != t.note.Checksum {
		t.note = tenancyNote{Version: tenancyVersion}
	}
	if disk := machine.Identify(t.dir); t.note.Claims == nil || t.note.Disk != disk {
		t.note.Disk, t.note.Claims, t.note.Ended = disk, map[string]string{}, nil
	}
	if err := store.Moor(ctx, t.note.Anchor); errors.Is(err, bucket.ErrNoAnchor) {
		return nil, fmt.Errorf("all cache nodes need the same as before, but %s is another, or has lost its objects: "+
			"if they are gone for good, stop every cache node, and delete each one's %s", store.Path(), path)
	} else if err != nil {
		return nil, err
	}
	store.BeginClaim()
	t.hear(config.Name, store.ClaimName())
	if t.note.Anchor != "" {
		close(t.confirmed)
	}
	t.save()
	return t, nil
}

func (t *tenancy) isConfirmed() bool {
	select {
	case <-t.confirmed:
		return true
	default:
		return false
	}
}

// confirm takes word that the bucket is the cluster's.
func (t *tenancy) confirm() {
	if !t.isConfirmed() {
		t.note.Anchor = t.store.Anchor()
		t.save()
		close(t.confirmed)
	}
}

// meet takes the claims of the nodes that have just answered, and deletes those that have ended.
func (t *tenancy) meet(ctx context.Context, claims map[string]string, retired []string) {
	for node, claim := range claims {
		t.hear(node, claim)
	}
	for _, node := range retired {
		t.hear(node, "")
	}
	if len(t.note.Ended) > 0 && t.store.DropClaims(ctx, t.note.Ended) == nil {
		t.note.Ended = nil
		t.quietFrom.Store(new(time.Now().Add(bucket.ClaimPatience)))
	}
	t.save()
	t.store.SetFellows(slices.AppendSeq(slices.Clone(t.note.Ended), maps.Values(t.note.Claims)))
	t.quietFrom.CompareAndSwap(nil, new(time.Time))
}

func (t *tenancy) hear(node, claim string) {
	if last := t.note.Claims[node]; last != "" && last != claim {
		t.note.Ended = append(t.note.Ended, last)
	}
	t.note.Claims[node] = claim
}

// mayCollect is false for a while after claims were deleted. An image of a whole disk cannot be told from its
// original, so their nodes may still run, and will then put them back.
func (t *tenancy) mayCollect() bool {
	from := t.quietFrom.Load()
	return from != nil && time.Now().After(*from)
}

// save writes the note if it has changed. A full disk does not keep the node from serving.
func (t *tenancy) save() {
	sum := t.note.sum()
	if sum == t.note.Checksum {
		return
	}
	t.note.Checksum = sum
	encode := func(string) ([]byte, error) { return json.Marshal(t.note) }
	if err := ledgerdisk.WriteFile(t.files, t.files.PathJoin(t.dir, tenancyFile), encode); err != nil {
		slog.Warn("cannot note which bucket this node has", "error", err)
	}
}
