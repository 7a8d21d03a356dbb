package node

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/cache/repair"
	"github.com/quarrylabs/quarry/internal/content"
	ledgerdisk "github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
)

const (
	arrivalFile    = ".quarry-restored"
	arrivalVersion = 1
)

// An arrival is that of a directory which a restore has brought into a cluster. The ledger's horizon speaks of stamps
// on other disks, so it says nothing of this one until it has passed the period of the arrival. By then a retention
// time has gone by, and every pin has been renewed here.
type arrival struct {
	files vfs.FS
	path  string
	note  arrivalNote
}

type arrivalNote struct {
	Version  int              `json:"version"`
	Clusters []string         `json:"clusters"` // whose backups go with the content
	Period   *content.Period  `json:"period"`   // nil until a leader has told it
	Checksum cluster.Checksum `json:"checksum,omitzero"`
}

func (n arrivalNote) sum() cluster.Checksum {
	n.Checksum = ""
	return cluster.ChecksumOf(&n)
}

// NoteRestore has a node collect nothing in a directory for now, and records whose backups go with its content.
func NoteRestore(files vfs.FS, nodeDir string, clusters []string) error {
	note := arrivalNote{Clusters: slices.Compact(slices.Sorted(slices.Values(clusters)))}
	return (&arrival{files, files.PathJoin(nodeDir, arrivalFile), note}).save()
}

// RestoredFrom returns the clusters that NoteRestore was last given.
func RestoredFrom(files vfs.FS, nodeDir string) ([]string, error) {
	a, err := readArrival(files, nodeDir)
	if a == nil {
		return nil, err
	}
	return a.note.Clusters, nil
}

// readArrival returns nil for a directory that no restore has prepared. With a damaged note, the wait begins again.
func readArrival(files vfs.FS, nodeDir string) (*arrival, error) {
	a := &arrival{files: files, path: files.PathJoin(nodeDir, arrivalFile)}
	if _, err := files.Stat(a.path); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	data, err := readNote(files, a.path)
	if err != nil {
		return nil, err
	}
	if json.Unmarshal(data, &a.note) != nil || a.note.sum() != a.note.Checksum {
		a.note = arrivalNote{}
	}
	return a, nil
}

// again returns the arrival of a directory that has come under another key. That may be a restore whose operator has
// left this directory out, and no node can tell. a may be nil.
func (a *arrival) again(files vfs.FS, nodeDir, from string) *arrival {
	next := &arrival{files, files.PathJoin(nodeDir, arrivalFile), arrivalNote{Clusters: []string{from}}}
	if a != nil {
		next.note.Clusters = append(next.note.Clusters, a.note.Clusters...)
	}
	_ = next.save() // or else trusted does
	return next
}

func (a *arrival) save() error {
	a.note.Version = arrivalVersion
	a.note.Checksum = a.note.sum()
	return ledgerdisk.WriteFile(a.files, a.path, func(string) ([]byte, error) { return json.Marshal(a.note) })
}

// trusted returns a horizon if the node may delete by it, and 0 while it waits after an arrival.
func (n *node) trusted(horizon content.Period, a *arrival) content.Period {
	n.mu.Lock()
	period, led := n.state.Period, n.state.Recorded
	n.mu.Unlock()
	if a == nil {
		return horizon
	}
	if a.note.Period == nil && led {
		a.note.Period = &period
		if err := a.save(); err != nil {
			slog.Warn("cannot note when this directory was restored, so a restart will put off collection", "error", err)
		}
	}
	if a.note.Period == nil || horizon <= *a.note.Period {
		return 0
	}
	n.unshared.Store(false) // all that it has brought has been stamped again, or is of no use
	return horizon
}

// shareArrival returns once a restored directory has no blob alone. Its peers cannot tell: they take each blob in a log
// to have a second copy.
func (n *node) shareArrival(ctx context.Context, plan repair.Plan) {
	for shared := range n.followCopies(ctx, n.cache, plan) {
		if shared || len(plan.Heirs()) == 0 || !n.unshared.Load() {
			n.unshared.Store(false)
			return
		}
	}
}
