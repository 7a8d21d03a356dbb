package image

import (
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
)

const mountTablePath = "/proc/self/mountinfo"

// A mount is one line of the table.
type mount struct {
	point    string
	identity []byte
}

// mountTable is read again only when the kernel says that it has changed.
var mountTable struct {
	sync.Mutex
	poll    []unix.PollFd // its own descriptor, since each event is reported once
	current bool
	views   map[string]mountView // by the paths, joined by NUL
	mounts  []mount
}

// A mountView stands for the mounts of some paths. Two are equal only if this process has seen no others in between.
type mountView struct {
	digest  content.Digest // the same in every process
	changes int
}

// A footing is the mounts that some paths have at one moment.
type footing struct {
	paths  []string
	mounts mountView
}

func (f footing) holds() bool {
	now, err := viewMounts(f.paths)
	return err == nil && now == f.mounts
}

// mountScope returns the paths whose mounts can bear on the system.
func (o Options) mountScope() (paths []string) {
	for _, path := range append([]string{"/etc"}, o.paths()...) {
		if path == "/etc" || !within(path, "/etc") {
			paths = append(paths, o.root+path)
		}
	}
	return paths
}

var unescapePoint = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)

// viewMounts returns a view that changes with any mount above or below one of the paths, of which inotify
// says nothing. It usually costs one system call.
func viewMounts(paths []string) (mountView, error) {
	t := &mountTable
	t.Lock()
	defer t.Unlock()
	if t.poll == nil {
		fd, err := unix.Open(mountTablePath, unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if err != nil {
			return mountView{}, fmt.Errorf("open %s: %w", mountTablePath, err)
		}
		t.poll, t.views = []unix.PollFd{{Fd: int32(fd), Events: unix.POLLPRI}}, map[string]mountView{}
	}
	if events, err := unix.Poll(t.poll, 0); events != 0 || err != nil || !t.current {
		t.mounts, err = readMounts()
		if t.current = err == nil; err != nil {
			return mountView{}, err
		}
		for key, view := range t.views {
			if now := identifyMounts(t.mounts, strings.Split(key, "\x00")); now != view.digest {
				t.views[key] = mountView{now, view.changes + 1}
			}
		}
	}
	key := strings.Join(paths, "\x00")
	if _, known := t.views[key]; !known {
		t.views[key] = mountView{digest: identifyMounts(t.mounts, paths)}
	}
	return t.views[key], nil
}

func readMounts() (mounts []mount, _ error) {
	table, err := os.ReadFile(mountTablePath)
	for line := range strings.Lines(string(table)) {
		const pointField = 4 // after the ids, the device and the root. Options may change freely
		if fields := strings.SplitN(line, " ", pointField+2); len(fields) > pointField {
			mounts = append(mounts, mount{unescapePoint.Replace(fields[pointField]), fmt.Appendf(nil, "%q", fields[:pointField+1])})
		}
	}
	return mounts, err
}

func within(path, dir string) bool {
	return strings.HasPrefix(path+"/", strings.TrimSuffix(dir, "/")+"/")
}

func identifyMounts(mounts []mount, paths []string) content.Digest {
	var identities []byte
	for _, m := range mounts {
		if slices.ContainsFunc(paths, func(path string) bool { return within(path, m.point) || within(m.point, path) }) {
			// The table's ids are used again at once.
			stat, _ := examine(unix.AT_FDCWD, m.point) // a point that cannot be reached shows steps nothing
			identities = binary.LittleEndian.AppendUint64(append(identities, m.identity...), uniqueMount(&stat))
		}
	}
	return content.Sum(identities)
}

// examine follows no link, and has a network file system ask its server.
func examine(dir int, name string) (stat unix.Statx_t, err error) {
	err = unix.Statx(dir, name, unix.AT_SYMLINK_NOFOLLOW|unix.AT_NO_AUTOMOUNT|unix.AT_STATX_FORCE_SYNC, unix.STATX_BASIC_STATS|unix.STATX_MNT_ID_UNIQUE, &stat)
	return stat, err
}

// uniqueMount returns an id that no other mount has until the machine restarts. It is zero before Linux 6.8.
func uniqueMount(stat *unix.Statx_t) uint64 {
	if stat.Mask&unix.STATX_MNT_ID_UNIQUE == 0 {
		return 0
	}
	return stat.Mnt_id
}
