package provenance

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/ledger/raftlog"
	"github.com/quarrylabs/quarry/internal/trust"
)

// memoryDir is in memory, so no disk image holds it, and it is empty after a loss of power.
const memoryDir = "/dev/shm"

// A Host is the Machine that this process runs on.
type Host struct {
	cluster string
	mark    *os.File // nil if there is nowhere to keep it
}

// ClusterOf names a cluster after its authority, which is new for each.
func ClusterOf(credential trust.Credential) string {
	return fmt.Sprintf("%.16x", sha256.Sum256([]byte(credential.Authority)))
}

// OpenHost returns the machine of the node that holds a credential.
func OpenHost(credential trust.Credential) *Host {
	h := &Host{cluster: ClusterOf(credential)}
	var err error
	if h.mark, err = openMark(h.cluster + "-" + credential.Identity().Name); err != nil {
		slog.Warn("only other nodes can notice if this disk is rolled back in place", "error", err)
	}
	return h
}

func openMark(name string) (*os.File, error) {
	dir := filepath.Join(memoryDir, fmt.Sprint("quarry-", os.Getuid()))
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	var info unix.Stat_t
	if err := unix.Lstat(dir, &info); err != nil || int(info.Uid) != os.Getuid() || info.Mode != syscall.S_IFDIR|0o700 {
		return nil, fmt.Errorf("%s is not a directory of this user alone", dir)
	}
	return os.OpenFile(filepath.Join(dir, name), os.O_RDWR|os.O_CREATE, 0o600)
}

// Cluster implements Machine.
func (h *Host) Cluster() string { return h.cluster }

// Identify implements Machine. A copy may be given a freed inode, but not its time of birth.
// File systems that keep no such time often make up their inodes too, so there it says nothing.
func (*Host) Identify(path string) string {
	var info unix.Statx_t
	const wanted = unix.STATX_INO | unix.STATX_BTIME
	if err := unix.Statx(unix.AT_FDCWD, path, 0, wanted, &info); err != nil || info.Mask&wanted != wanted {
		return ""
	}
	return fmt.Sprintf("inode %d, born %d.%09d", info.Ino, info.Btime.Sec, info.Btime.Nsec)
}

// Remember implements Machine. A failure leaves an earlier mark, which accuses nobody wrongly.
func (h *Host) Remember(progress raftlog.Position) {
	if h.mark != nil {
		_, _ = h.mark.WriteAt(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, progress.Term), progress.Index), 0)
	}
}

// Recall implements Machine.
func (h *Host) Recall() raftlog.Position {
	var data [16]byte
	if _, err := h.mark.ReadAt(data[:], 0); err != nil {
		return raftlog.Position{}
	}
	return raftlog.Position{Term: binary.BigEndian.Uint64(data[:]), Index: binary.BigEndian.Uint64(data[8:])}
}

// Close leaves the mark for the node's next start.
func (h *Host) Close() { _ = h.mark.Close() }
