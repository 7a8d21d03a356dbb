// Package datadir decides whether a node may take a directory for its data, and notices when a running node loses it.
//
// A node deletes and overwrites a few names there as it sees fit. It may do so once the directory bears its role's mark.
// It gets that if none of the names is taken, or if a release that made no marks has kept such a node's data in it.
package datadir

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
)

// ErrForeign reports a file that a node would destroy, and that is not known to be Quarry's.
var ErrForeign = errors.New("a node needs that name for itself, and did not make it: move it away, or use an empty directory")

// ErrLinked reports a copy made of hard links. A node changes some files in place, and so would change the original's.
var ErrLinked = errors.New("its files are hard links to another directory's, which a node here would damage: use a copy made with 'cp -a'")

// Refused reports whether an error of Check's will stay until an operator acts.
func Refused(err error) bool {
	return errors.Is(err, ErrForeign) || errors.Is(err, ErrLinked) || errors.Is(err, cluster.ErrLaterVersion)
}

// A layout has patterns for fs.Glob.
type layout struct {
	names []string   // what the node may delete or overwrite
	signs [][]string // the directory is an unmarked node's if all of one list match

	// These are plain names.
	lasting []string // what the node makes once, and never replaces
	ledger  []string // once there is a database, it has one of these names
}

var layouts = map[trust.Role]layout{
	trust.RoleScheduler: {
		names: []string{
			"store", "damaged", "creating", "incoming", "outgoing", "checkpoint-examined", "checkpoint-passed", "ingest-[0-9]*",
			"LOCK", "provenance", "provenance.new", "blackbox-[0-9]*", "damaged-[0-9]*",
		},
		signs:   [][]string{{"store/marker.format-version.*"}, {"damaged/marker.format-version.*"}, {"LOCK", "provenance"}},
		lasting: []string{"LOCK"},
		ledger:  []string{"store", "damaged"},
	},
	trust.RoleCache: {
		names:   []string{"blobs-v*", "blobs.lock", "witness"},
		signs:   [][]string{{"blobs-v*/packs"}, {"witness/witness"}},
		lasting: []string{"blobs.lock", "blobs-v3/packs", "blobs-v3/large", "witness"},
	},
}

// lists are the files that every role replaces. Their contents tell whether they are a node's.
var lists = map[string]string{cluster.RosterFile: "schedulers", rpc.RevocationsFile: "revoked"}

type mark struct {
	Version  int              `json:"version"`
	Cluster  string           `json:"cluster"`
	Checksum cluster.Checksum `json:"checksum"`
}

func markPath(dir string, role trust.Role) string { return filepath.Join(dir, ".quarry-"+string(role)) }

// Claim marks a locked directory as that of a node of the named cluster, unless Check refuses it.
// A builder or scheduler that was last in another cluster forgets that one's members.
// A scheduler's ledger has them too.
func Claim(dir string, role trust.Role, clusterName string) error {
	if err := Check(dir, role); err != nil {
		return err
	}
	path := markPath(dir, role)
	if last, err := cluster.ReadFile[mark](path); err == nil && last.Checksum == cluster.ChecksumOf(last.Cluster) {
		if last.Cluster == clusterName {
			return nil
		}
		if role != trust.RoleCache {
			if err := os.Remove(filepath.Join(dir, cluster.RosterFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	if err := cluster.WriteFile(path, mark{cluster.Version, clusterName, cluster.ChecksumOf(clusterName)}); err != nil {
		slog.Warn("cannot mark the data directory", "error", err) // a node starts on a full disk too, and its data then tell
	}
	return nil
}

// Check returns an ErrForeign if a node of that role could destroy something in dir that is not its own,
// an ErrLinked if it could do so elsewhere, and a cluster.ErrLaterVersion for a file that it would take for damaged, and replace.
func Check(dir string, role trust.Role) error {
	if err := checkOwner(dir, role); err != nil {
		return err
	}
	if role.Serves() && cluster.LinkedIn(markPath(dir, role)) {
		return fmt.Errorf("%s: %w", dir, ErrLinked)
	}
	for _, path := range []string{markPath(dir, role), filepath.Join(dir, cluster.RosterFile), filepath.Join(dir, rpc.RevocationsFile)} {
		if _, err := cluster.ReadFile[struct{}](path); errors.Is(err, cluster.ErrLaterVersion) && !hasRottenVersion(path) {
			return fmt.Errorf("%w: run that release, or delete the file if none has run here", err)
		}
	}
	return nil
}

// hasRottenVersion reports whether a file has a value as long as a checksum of version 1. Rot can change any of a
// file's bytes, but not their number. So a later version must spell its checksum with another length.
func hasRottenVersion(path string) bool {
	var fields map[string]json.RawMessage
	data, _ := os.ReadFile(path)
	checksum, _ := json.Marshal(cluster.ChecksumOf(""))
	isChecksum := func(value json.RawMessage) bool { return len(value) == len(checksum) && value[0] == '"' }
	return json.Unmarshal(data, &fields) == nil && slices.ContainsFunc(slices.Collect(maps.Values(fields)), isChecksum)
}

func checkOwner(dir string, role trust.Role) error {
	if _, err := os.Lstat(markPath(dir, role)); err == nil {
		return nil
	}
	files, layout := os.DirFS(dir), layouts[role]
	find := func(pattern string) []string {
		found, _ := fs.Glob(files, pattern) // it fails only for a bad pattern
		return found
	}
	lacks := func(pattern string) bool { return len(find(pattern)) == 0 }
	if slices.ContainsFunc(layout.signs, func(sign []string) bool { return !slices.ContainsFunc(sign, lacks) }) {
		return nil
	}
	foreign := func(name string) error { return fmt.Errorf("%s: %w", filepath.Join(dir, name), ErrForeign) }
	for _, pattern := range layout.names {
		for _, name := range find(pattern) {
			if holdsData(files, name) {
				return foreign(name)
			}
		}
	}
	for name, field := range lists {
		if holdsData(files, name) && !cluster.HasField(filepath.Join(dir, name), field) {
			return foreign(name)
		}
	}
	return nil
}

// holdsData is false for an empty file, and for a tree of empty directories, as a start on a full disk leaves.
func holdsData(files fs.FS, name string) (holds bool) {
	_ = fs.WalkDir(files, name, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			holds = !errors.Is(err, fs.ErrNotExist)
		} else if !entry.IsDir() {
			info, err := entry.Info()
			holds = err != nil || info.Size() > 0 || path != name
		}
		if holds {
			return fs.SkipAll
		}
		return nil
	})
	return holds
}
