package image

// A builder without FUSE shows steps the host's own files, so its results do depend on noticing each change.
//
//   - A write tells only the file, and the directory of the name that was used. So each file gets a watch. If the
//     machine cannot spare that many, or another machine can write the files, all times are compared after each run.
//   - Rot tells nobody, but it stays. So the files that a run is known to have used are read after it. All are read
//     each hour, and what ran since they were last right is doubted.

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/localcache/trees"
	"github.com/quarrylabs/quarry/internal/sandbox/waits"
)

const (
	// looksPerReading makes an hour of defaultLookInterval.
	looksPerReading = 60
	// coveredFlag, on the shared index, tells its other holders that each file has a watch.
	coveredFlag = unix.O_APPEND
	zfsMagic    = 0x2fc12fc1
)

// localTypes are the file systems that only this kernel writes.
var localTypes = []uint32{
	unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC,
	unix.BCACHEFS_SUPER_MAGIC, zfsMagic, unix.TMPFS_MAGIC, unix.RAMFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC,
	unix.SQUASHFS_MAGIC, unix.EROFS_SUPER_MAGIC_V1, unix.ISOFS_SUPER_MAGIC,
}

// crowded says that this process has once run out of watches for files.
var crowded atomic.Bool

type liveness struct {
	shown atomic.Bool

	appeared   sync.Once
	appearance content.Digest

	mutex    sync.Mutex
	compared time.Time // when the last look that found all times the same began
	claim    *os.File  // see claimWatches. It goes with the System
}

// ShowLive says that steps will see the host's own files.
func (s *System) ShowLive() {
	if !s.live.shown.Swap(true) {
		go s.keptTimes()
	}
}

// Confirm follows a run that saw the host's own files, and fails unless it counts.
// The paths, which have no links, are those that it is known to have used.
func (s *System) Confirm(paths []string) error {
	if !s.keptTimes() || !s.Unchanged() {
		return ErrChanged
	}
	for _, path := range paths {
		if node := s.Tree.Find(path[1:]); node.Kind == content.KindFile {
			if err := s.Copy(path[1:], node.Ref, io.Discard); err != nil {
				return err
			}
		}
	}
	return nil
}

// keptTimes reports whether no file has changed unheard. Callers that wait together share one look.
func (s *System) keptTimes() bool {
	asked, live := time.Now(), &s.live
	live.mutex.Lock()
	defer live.mutex.Unlock()
	if fcntl(s.shared, unix.F_GETFL, 0)&coveredFlag != 0 || live.compared.After(asked) {
		return true
	}
	began := time.Now()
	covering := !crowded.Load() && s.isLocal() && s.claimWatches()
	if !covering && live.compared.IsZero() {
		slog.Warn("the system files are remote or have no watches, so each step waits for a look at all of them",
			"raise", "fs.inotify.max_user_watches")
	}
	if !s.look(covering) {
		return false
	}
	if live.compared = began; covering {
		fcntl(s.shared, unix.F_SETFL, coveredFlag)
	}
	return true
}

// look trips the wire unless all times are as they were imported. If covering, it first gives each file a watch.
func (s *System) look(covering bool) (same bool) {
	var stamps uint64
	err := s.walk(func(path string, node content.Node) error {
		if covering && node.Kind == content.KindFile {
			if err := s.wire.set(s.root + path); err != nil {
				return err
			}
		}
		stat, err := examine(unix.AT_FDCWD, s.root+path)
		stamps += changeStamp(s.root+path, &stat)
		return err
	})
	if errors.Is(err, errCannotWatch) {
		crowded.Store(true)
	}
	if err != nil || stamps != s.index.Stamps {
		s.wire.trip() // also the only way to give watches back
		return false
	}
	return true
}

// changeStamp differs after any write that the file system knows of.
func changeStamp(path string, stat *unix.Statx_t) uint64 {
	text := []byte(path)
	for _, field := range []uint64{uint64(nanoseconds(stat.Ctime)), uint64(nanoseconds(stat.Mtime)), stat.Size} {
		text = binary.LittleEndian.AppendUint64(text, field)
	}
	return xxhash.Sum64(text)
}

// walk visits the Paths and all below them, up to the first error.
func (s *System) walk(visit func(path string, node content.Node) error) (err error) {
	var descend func(string, content.Node, *trees.Tree)
	descend = func(path string, node content.Node, tree *trees.Tree) {
		if err == nil {
			err = visit(path, node)
		}
		for i := 0; err == nil && tree != nil && i < len(tree.Entries); i++ {
			descend(path+"/"+tree.Entries[i].Name, tree.Entries[i].Node, tree.Children[i])
		}
	}
	for _, path := range s.Paths {
		node, tree := s.Tree.Locate(path[1:])
		descend(path, node, tree)
	}
	return err
}

func (s *System) isLocal() bool {
	mounts, err := readMounts()
	var roots []string
	for _, path := range s.Paths {
		roots = append(roots, s.root+path)
		for _, m := range mounts {
			if within(m.point, s.root+path) {
				roots = append(roots, m.point)
			}
		}
	}
	return err == nil && !slices.ContainsFunc(roots, func(path string) bool {
		var disk unix.Statfs_t // what cannot be reached shows steps nothing
		return unix.Statfs(path, &disk) == nil && !slices.Contains(localTypes, uint32(disk.Type))
	})
}

// claimWatches leaves half of the kernel's limit to directories and other programs. Builders in separate namespaces
// cannot share a tripwire, so each locks a byte of a device for every 1,024 watches.
func (s *System) claimWatches() bool {
	const perByte = 1024
	var limits [2]int64
	for i, path := range [...]string{"/proc/sys/fs/inotify/max_user_watches", "/proc/sys/user/max_inotify_watches"} {
		setting, _ := os.ReadFile(path) // an unknown limit is zero
		_, _ = fmt.Sscan(string(setting), &limits[i])
	}
	wanted, end := s.Tree.Files/perByte, min(limits[0], limits[1])/2/perByte
	if s.live.claim == nil {
		s.live.claim, _ = os.OpenFile("/dev/full", os.O_WRONLY, 0) // or else no lock succeeds
	}
	for start := int64(0); wanted > 0 && start+wanted <= end; start++ {
		lock := &unix.Flock_t{Type: unix.F_WRLCK, Start: start, Len: wanted}
		if unix.FcntlFlock(s.live.claim.Fd(), unix.F_OFD_SETLK, lock) == nil {
			return true
		}
	}
	return wanted == 0
}

func (l *liveness) close() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	release(l.claim)
}

// A Doubt says that live files were found to differ from a System that had seemed to hold.
type Doubt struct {
	Since time.Time // when all were last found right, or else the machine's start, since the hashes may be as old
}

// Doubt returns the latest, or nil. A new one closes Changed.
func (w *Watcher) Doubt() *Doubt {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.doubt
}

func bootTime() time.Time { return time.Now().Add(-waits.Uptime()) }

// keepReading reads all of a live system from time to time. A file that differs refutes it.
func (w *Watcher) keepReading(ctx context.Context, options Options) {
	interval := cmp.Or(options.lookInterval, defaultLookInterval)
	for last, ticks := time.Now(), time.Tick(interval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		s, began := w.Current(), time.Now()
		if began.Sub(last) < looksPerReading*interval || s == nil || !s.live.shown.Load() || s.Confirm(nil) != nil {
			continue
		}
		if s.walk(func(path string, node content.Node) error {
			if node.Kind != content.KindFile {
				return ctx.Err()
			}
			return s.Copy(path[1:], node.Ref, io.Discard)
		}) == nil {
			w.mutex.Lock()
			w.verified, last = began, began
			w.mutex.Unlock()
		}
	}
}
