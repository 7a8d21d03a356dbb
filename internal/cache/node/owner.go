package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/cache/disk"
	ledgerdisk "github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/ledger/provenance"
	"github.com/quarrylabs/quarry/internal/ledger/witness"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
)

const (
	// ownerFile lies with the witness, so a restore sets it aside with all else that holds for one cluster only.
	ownerFile    = "owner.json"
	ownerVersion = 1
	// takeoverHold is how long an operator has to notice that a node was started on the wrong directory, if that could not be refused.
	takeoverHold = 24 * time.Hour
)

// An owner says whose a node's directory is. Stamps mean something only by that cluster's calendar.
type owner struct {
	Version   int      `json:"version"`
	Cluster   string   `json:"cluster"`
	Addresses []string `json:"addresses"` // of its members, which a new key keeps
	Bucket    bool     `json:"bucket"`
	// A directory of an earlier release names no addresses, so a new key cannot be told from a slip.
	// The cluster that had it may then have it back, and nothing is collected for a while.
	Former    string           `json:"former,omitempty"`
	HeldUntil time.Time        `json:"held_until,omitzero"`
	Checksum  cluster.Checksum `json:"checksum,omitzero"`

	saved     bool
	takenFrom string // the cluster that had the directory until this start, if that is another
}

// claimDirectory returns the directory's owner from now on, or an error if the node must not touch it.
func claimDirectory(files vfs.FS, config *cluster.NodeConfig, machine provenance.Machine) (*owner, error) {
	next := &owner{Version: ownerVersion, Cluster: machine.Cluster(), Bucket: config.Bucket != cluster.Bucket{}}
	next.Addresses = addressesOf(config.Members)
	if !next.Bucket {
		if err := CheckHoldsBlobs(files, config.Dir); err != nil {
			return nil, err
		}
	}
	dir := files.PathJoin(config.Dir, witness.Dir)
	last, err := readOwner(files, files.PathJoin(dir, ownerFile))
	switch {
	case err != nil:
		return nil, err
	case last == nil:
		last = &owner{}
		if origin, err := provenance.Open(files, dir, machine); err != nil {
			return nil, err
		} else if origin.Doubt() == provenance.Foreign {
			slog.Warn("this directory was written under another key, so nothing in it is collected for now", "dir", config.Dir, "for", takeoverHold)
			next.Former, next.HeldUntil = origin.Former(), time.Now().Add(takeoverHold)
		}
	case last.Cluster == next.Cluster:
		next.Former, next.HeldUntil = last.Former, last.HeldUntil
	case last.Former != next.Cluster && !mayBeNewKey(config, last.Addresses):
		return nil, fmt.Errorf("%s belongs to another cluster, at %v: give this node its own directory, or bring that content along with 'quarry cluster restore'",
			config.Dir, last.Addresses)
	default:
		next.takenFrom = last.Cluster
	}
	next.Checksum = cluster.ChecksumOf(next)
	next.saved = next.Checksum == last.Checksum
	return next, nil
}

func addressesOf(members cluster.Members) (addresses []string) {
	for _, member := range slices.Concat(members.Schedulers, members.Caches) {
		addresses = append(addresses, member.Address)
	}
	slices.Sort(addresses)
	return addresses
}

// mayBeNewKey reports whether a file fits the cluster that had its directory. It must have the addresses of the last
// file, or of the last list that the node heard of. If it would go on by that list, their names must agree too.
func mayBeNewKey(config *cluster.NodeConfig, lastAddresses []string) bool {
	roster := cluster.NewRoster(cluster.Members{})
	roster.Recall(config.Dir)
	heard, addresses, names := roster.Members(), addressesOf(config.Members), map[string]string{}
	for _, member := range slices.Concat(heard.Schedulers, heard.Caches) {
		names[member.Address] = member.Name
	}
	for _, member := range slices.Concat(config.Schedulers, config.Caches) {
		if name, known := names[member.Address]; known && name != member.Name && heard.Revision > config.Revision {
			return false
		}
	}
	return slices.Equal(lastAddresses, addresses) || slices.Equal(addressesOf(heard), addresses)
}

// CheckHoldsBlobs returns an error if a directory has served a bucket, and so would pass for an empty cache without it.
func CheckHoldsBlobs(files vfs.FS, nodeDir string) error {
	dir := files.PathJoin(nodeDir, witness.Dir)
	last, err := readOwner(files, files.PathJoin(dir, ownerFile))
	if err != nil {
		return err
	}
	if last == nil {
		_, unused := files.Stat(dir)
		last = &owner{Bucket: unused == nil && !disk.Exists(files, nodeDir)}
	}
	if last.Bucket {
		return cluster.BadBucket(fmt.Errorf("%s has served one, and holds no blobs: name that bucket, or give this node an empty directory", nodeDir))
	}
	return nil
}

// readNote returns what there is of a file that may be absent or damaged.
func readNote(files vfs.FS, path string) (data []byte, err error) {
	file, err := files.Open(path)
	if err == nil {
		data, err = io.ReadAll(file)
		_ = file.Close()
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !ledgerdisk.IsMediaError(err) {
		return nil, err
	}
	return data, nil
}

// readOwner returns nil for a file that is absent or damaged.
func readOwner(files vfs.FS, path string) (*owner, error) {
	data, err := readNote(files, path)
	if err != nil {
		return nil, err
	}
	var stored owner
	if json.Unmarshal(data, &stored) != nil {
		return nil, nil
	}
	bare := stored
	if bare.Checksum = ""; cluster.ChecksumOf(&bare) != stored.Checksum {
		return nil, nil
	}
	return &stored, nil
}

// save does not keep a node with a full disk from starting.
func (o *owner) save(files vfs.FS, nodeDir string) {
	if o.saved {
		return
	}
	dir := files.PathJoin(nodeDir, witness.Dir)
	err := ledgerdisk.MakeDir(files, dir)
	if err == nil {
		err = ledgerdisk.WriteFile(files, files.PathJoin(dir, ownerFile), func(string) ([]byte, error) { return json.Marshal(o) })
	}
	if err != nil {
		slog.Warn("cannot note whose directory this is until the next start", "error", err)
	}
}
