package provenance

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/ledger/raftlog"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
)

const (
	// memoryDir is in memory, so no disk image holds it, and it is empty after a loss of power.
	memoryDir = "/dev/shm"
	// A bookmark says how far a disk has come: a position, and then the path of its node's directory.
	positionBytes = 16
	// bookmarkLife is how long a bookmark is kept for a directory that is gone. It may only be unmounted, to be rolled back.
	bookmarkLife = 24 * time.Hour
)

// A Host is the Machine that this process runs on.
type Host struct {
	cluster  string
	bookmark *os.File // nil if there is nowhere to keep it
}

// ClusterOf names a cluster after its authority, which is new for each.
func ClusterOf(credential trust.Credential) string {
	return fmt.Sprintf("%.16x", sha256.Sum256([]byte(credential.Authority)))
}

// OpenHost returns the machine of the node that holds a credential, and has its data in dataDir.
func OpenHost(credential trust.Credential, dataDir string) *Host {
	h := &Host{cluster: ClusterOf(credential)}
	path := filepath.Join(memoryDir, fmt.Sprint("quarry-", os.Getuid()), h.cluster+"-"+credential.Identity().Name)
	var err error
	if h.bookmark, err = openBookmark(path, dataDir); err != nil {
		slog.Warn("only other nodes can notice if this disk is rolled back in place", "error", err)
	}
	return h
}

func openBookmark(path, dataDir string) (*os.File, error) {
	dir := filepath.Dir(path)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	var info unix.Stat_t
	if err := unix.Lstat(dir, &info); err != nil || int(info.Uid) != os.Getuid() || info.Mode != syscall.S_IFDIR|0o700 {
		return nil, fmt.Errorf("%s is not a directory of this user alone", dir)
	}
	bookmark, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	// These only keep others from pruning it.
	dataDir, _ = filepath.Abs(dataDir)
	_ = unix.Flock(int(bookmark.Fd()), unix.LOCK_SH)
	_ = bookmark.Truncate(positionBytes)
	_, _ = bookmark.WriteAt([]byte(dataDir), positionBytes)
	names, _ := filepath.Glob(filepath.Join(dir, "*"))
	for _, name := range names {
		prune(name)
	}
	return bookmark, nil
}

// prune removes the bookmark of a node that has stopped, and whose directory is gone.
func prune(path string) {
	if info, err := os.Stat(path); err != nil || time.Since(info.ModTime()) < bookmarkLife {
		return
	}
	bookmark, err := os.Open(path)
	if err != nil {
		return
	}
	defer bookmark.Close()
	data, err := io.ReadAll(bookmark)
	if err != nil || unix.Flock(int(bookmark.Fd()), unix.LOCK_EX|unix.LOCK_NB) != nil {
		return
	}
	if _, err := os.Stat(string(data[min(len(data), positionBytes):])); errors.Is(err, fs.ErrNotExist) {
		_ = os.Remove(path) // the next start tries again
	}
}

// Cluster implements Machine.
func (h *Host) Cluster() string { return h.cluster }

// Identify implements Machine.
func (*Host) Identify(path string) string { return cluster.Identify(path) }

// Remember implements Machine. A failure leaves an earlier bookmark, which accuses nobody wrongly.
func (h *Host) Remember(progress raftlog.Position) {
	_, _ = h.bookmark.WriteAt(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, progress.Term), progress.Index), 0)
}

// Recall implements Machine.
func (h *Host) Recall() raftlog.Position {
	var data [positionBytes]byte
	if _, err := h.bookmark.ReadAt(data[:], 0); err != nil {
		return raftlog.Position{}
	}
	return raftlog.Position{Term: binary.BigEndian.Uint64(data[:]), Index: binary.BigEndian.Uint64(data[8:])}
}

// Close leaves the bookmark for the node's next start.
func (h *Host) Close() { _ = h.bookmark.Close() }
