package node

import (
	"encoding/json"
	"log/slog"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	ledgerdisk "github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/ledger/rejoin"
	"github.com/quarrylabs/quarry/internal/ledger/witness"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
)

const (
	// ledgersFile lies beside ownerFile, for the same reason.
	ledgersFile    = "ledgers.json"
	ledgersVersion = 1
)

// ledgers says which ledgers may have this node delete content.
//
// Only a ledger knows which content its builds and pins need. One that a permit has founded began with an empty cache.
// So if the directory served another before, the cluster was founded twice, and the content is not the newcomer's to
// delete. A ledger that an overrule has begun does take it over, since an operator has said so. Under another key that is
// a restored cluster's, whose original may return. It gets the directory once a restore has set this note aside.
type ledgers struct {
	files vfs.FS
	path  string
	key   string
	// ownFolders says that the content is in a bucket, where no key deletes what was stored under another.
	ownFolders bool

	mu       sync.Mutex
	note     ledgersNote
	stranger bool // the last leader to speak was of a ledger that may delete nothing
}

type ledgersNote struct {
	Version    int              `json:"version"`
	Cluster    string           `json:"cluster"` // the key under which one of those last spoke
	Identities []uint64         `json:"identities"`
	Checksum   cluster.Checksum `json:"checksum,omitzero"`
}

func (n ledgersNote) sum() cluster.Checksum {
	n.Checksum = ""
	return cluster.ChecksumOf(&n)
}

// openLedgers begins afresh if the note is absent or damaged. A new key keeps the ledger, and so the note.
func openLedgers(files vfs.FS, nodeDir, key string, inBucket bool) (*ledgers, error) {
	l := &ledgers{files: files, path: files.PathJoin(nodeDir, witness.Dir, ledgersFile), key: key, ownFolders: inBucket}
	data, err := readNote(files, l.path)
	if json.Unmarshal(data, &l.note) != nil || l.note.sum() != l.note.Checksum {
		l.note = ledgersNote{Version: ledgersVersion, Cluster: key}
	}
	return l, err
}

// admits takes the identity of a leader's ledger, and reports whether that may have content deleted.
func (l *ledgers) admits(identity uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	known, sameKey := slices.Contains(l.note.Identities, identity), l.note.Cluster == l.key
	byOperator := rejoin.Era(identity) > 0 && (sameKey || l.ownFolders) // an identity is a ledger's first term
	if l.stranger = !known && !byOperator && len(l.note.Identities) > 0; l.stranger || known && sameKey {
		return known
	}
	if l.note.Cluster = l.key; !known {
		l.note.Identities = append(l.note.Identities, identity)
	}
	l.note.Checksum = l.note.sum()
	encode := func(string) ([]byte, error) { return json.Marshal(l.note) }
	if err := ledgerdisk.WriteFile(l.files, l.path, encode); err != nil {
		slog.Warn("cannot note which ledger this directory serves until the next start", "error", err)
	}
	return true
}

func (l *ledgers) servesStranger() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.stranger
}
