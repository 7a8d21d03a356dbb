package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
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
	tenancyVersion = 2
	firstWithSigns = 2
	// meetingRest is the pause between two questions about the peers' claims.
	meetingRest = time.Second
)

// A tenancy is what a gateway knows of its bucket: that it is the right one, and which claims in it are of this very
// cluster, and not of a copy. Those are the ones that it has heard of from their own nodes.
type tenancy struct {
	store     *bucket.Store
	files     vfs.FS
	dir       string
	veteran   bool                      // as the note was at the start
	confirmed chan struct{}             // closed once the bucket is known to be the cluster's
	quietFrom atomic.Pointer[time.Time] // see mayCollect

	mu   sync.Mutex
	note tenancyNote
}

type tenancyNote struct {
	Version int    `json:"version"`
	Anchor  string `json:"anchor"`
	// Veteran says that the directory has served a bucket whose anchor it does not know: under 0.8, or before this
	// note was damaged.
	Veteran bool `json:"veteran,omitzero"`
	// Imaged says that the directory has been on another machine. It may be an image, and the ledger too.
	Imaged bool `json:"imaged,omitzero"`
	// Disk and Machine tell the directory from a copy and an image, to which the claims below are another cluster's.
	// If only this node has moved, its peers still know its last claim, and delete it.
	Machine  machineSigns      `json:"machine,omitzero"`
	Disk     string            `json:"disk"`
	Claims   map[string]string `json:"claims"`        // the latest of each node
	Ended    []string          `json:"ended"`         // earlier ones, which are yet to be deleted
	Told     string            `json:"told,omitzero"` // see tell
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
	data, err := readNote(files, files.PathJoin(t.dir, tenancyFile))
	if err != nil {
		return nil, err
	}
	if json.Unmarshal(data, &t.note) != nil || t.note.sum() != t.note.Checksum {
		_, unowned := files.Stat(files.PathJoin(t.dir, ownerFile))
		t.note = tenancyNote{Veteran: unowned == nil}
	}
	disk, signs := machine.Identify(t.dir), readMachineSigns("/", config.Dir)
	imaged := t.note.Machine.differ(signs)
	signless := t.note.Version < firstWithSigns // so this may be an image too
	if t.note.Claims == nil || t.note.Disk != disk || imaged || signless {
		t.note.Claims, t.note.Ended, t.note.Told = map[string]string{}, nil, ""
	}
	t.note.Version, t.note.Disk, t.note.Machine, t.note.Imaged = tenancyVersion, disk, signs, t.note.Imaged || imaged
	if err := store.Moor(ctx, t.note.Anchor); errors.Is(err, bucket.ErrNoAnchor) {
		return nil, t.wrongBucket()
	} else if err != nil {
		return nil, err
	}
	place, err := json.Marshal(signs)
	if err != nil {
		return nil, err
	}
	store.BeginClaim(place)
	t.hear(map[string]string{config.Name: store.ClaimName()})
	if t.veteran = t.note.Veteran; t.note.Anchor != "" {
		close(t.confirmed)
	}
	return t, nil
}

func (t *tenancy) wrongBucket() error {
	return fmt.Errorf("all cache nodes need the same as before, but %s is another, or has lost its objects: "+
		"if they are gone for good, stop every cache node, and delete each one's %s",
		t.store.Path(), t.files.PathJoin(t.dir, tenancyFile))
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
	t.mu.Lock()
	defer t.mu.Unlock()
	t.note.Anchor = t.store.Anchor()
	t.note.Veteran = t.note.Anchor == ""
	if t.save(); !t.isConfirmed() {
		close(t.confirmed)
	}
}

// meet takes the claims of the nodes that have just answered, and deletes those that have ended.
func (t *tenancy) meet(ctx context.Context, claims map[string]string, retired []string) {
	for _, node := range retired {
		claims[node] = ""
	}
	if err := t.judgeTold(ctx); err != nil && ctx.Err() == nil {
		slog.Warn("cannot read this node's last claim, so collection waits", "error", err)
	}
	if ended := t.hear(claims); len(ended) > 0 && t.store.DropClaims(ctx, ended) == nil {
		t.quietFrom.Store(new(time.Now().Add(bucket.ClaimPatience)))
		t.forget(len(ended))
	}
	t.quietFrom.CompareAndSwap(nil, new(time.Time))
}

// hear notes the latest claims of some nodes. It returns all that have ended, and are yet to be deleted.
func (t *tenancy) hear(claims map[string]string) (ended []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for node, claim := range claims {
		if last := t.note.Claims[node]; last != "" && last != claim {
			t.note.Ended = append(t.note.Ended, last)
		}
		t.note.Claims[node] = claim
	}
	t.save()
	return slices.Clone(t.note.Ended)
}

// tell takes the ledger's word of an earlier claim of this node's, which its directory may not know.
func (t *tenancy) tell(claim string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.note.Imaged && t.note.Told == "" && !slices.Contains(t.note.Ended, claim) {
		t.note.Told = claim
		t.save()
	}
}

// judgeTold ends the claim that the ledger has told of, if that was made here. The ledger may be an image.
func (t *tenancy) judgeTold(ctx context.Context) error {
	claim := t.told()
	if claim == "" {
		return nil
	}
	place, err := t.store.PlaceOfClaim(ctx, claim)
	if err != nil {
		return fmt.Errorf("%s: %w", claim, err)
	}
	var theirs machineSigns
	hasSigns := json.Unmarshal(place, &theirs) == nil // a claim of 0.10 has none
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.note.Told = ""; hasSigns && !theirs.differ(t.note.Machine) {
		t.note.Ended = append(t.note.Ended, claim)
	}
	t.save()
	return nil
}

func (t *tenancy) told() string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.note.Told
}

// forget takes word that the first few of the ended claims are deleted.
func (t *tenancy) forget(count int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.note.Ended = t.note.Ended[count:]
	t.save()
}

// mayCollect is false for a while after claims were deleted. An image of a whole disk may pass for its
// original, so their nodes may still run, and will then put them back.
func (t *tenancy) mayCollect() bool {
	from := t.quietFrom.Load()
	return from != nil && time.Now().After(*from) && t.told() == ""
}

// save tells the store of the note, and writes it if it has changed. A full disk does not keep the node from serving.
func (t *tenancy) save() {
	t.store.SetFellows(slices.AppendSeq(slices.Clone(t.note.Ended), maps.Values(t.note.Claims)))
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
