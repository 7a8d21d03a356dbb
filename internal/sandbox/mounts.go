package sandbox

import (
	"maps"
	"os"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/volume"
)

// tmpfsOptions never let a write be refused, which a step could pass over. It is ended instead.
// They are not zero, for no limit, since the kernel then keeps no count.
var tmpfsOptions = sync.OnceValue(func() string {
	const options = "size=64t,nr_inodes=1t,inode64"
	if probe, err := volume.Mount("tmpfs", "huge=within_size"); err == nil { // a kernel may lack huge pages
		release(probe)
		return options + ",huge=within_size"
	}
	return options
})

// newTmpfs returns the root of one that is mounted nowhere yet.
func newTmpfs() (*os.File, error) { return volume.Mount("tmpfs", tmpfsOptions()+",mode=700") }

var overlayEscaper = strings.NewReplacer(`\`, `\\`, `:`, `\:`, `,`, `\,`)

// overlay fixes each option whose default depends on how the kernel was built.
// With xino it is one device, and a directory keeps its inode number. The kernel logs a line for that.
func (p *plan) overlay(path string, flags uintptr, guarded bool, options string) systemCall {
	if !guarded {
		options += ",userxattr"
	}
	return p.mount("overlay", path, flags, "xino=on,metacopy=off,redirect_dir=nofollow,nfs_export=off,"+options)
}

// mountRoot plans all of a jail's stepRoot but /build and /tmp.
// An overlay has inodes of its own, so a lock on one of its files binds no other jail.
func (p *plan) mountRoot(root string, live []liveMount, guarded bool) []systemCall {
	layers := "lowerdir=" + pointsDir + ":" + overlayEscaper.Replace(root)
	first := []systemCall{p.overlay(stepRoot, unix.MS_RDONLY, guarded, layers)}
	if root == systemDir {
		first = append(first, p.mountLive(live, guarded)...)
	}
	devpts, readOnly := p.text("devpts"), uintptr(unix.MS_RDONLY|unix.MS_NOEXEC)
	return slices.Concat(first, p.mountDevices(guarded), []systemCall{
		newCall("mount /dev/pts", unix.SYS_MOUNT,
			devpts, p.text(stepRoot+"/dev/pts"), devpts, readOnly|unix.MS_NOSUID, p.text("ptmxmode=666,mode=620")),
		// Read-only, because an unguarded root builder's steps own the kernel's settings.
		p.mount("proc", stepRoot+"/proc", readOnly, "hidepid=ptraceable"),
	})
}

// mountDevices gives a jail nodes of its own, and so locks of its own, if it is guarded. Only root can make any.
func (p *plan) mountDevices(guarded bool) []systemCall {
	const dir, flags = stepRoot + "/dev", unix.MS_NOSUID | unix.MS_NOEXEC
	if !guarded {
		return []systemCall{p.bind("/dev", dir)}
	}
	tmpfs := p.text("tmpfs")
	calls := []systemCall{
		newCall("mount /dev", unix.SYS_MOUNT, tmpfs, p.text(dir), tmpfs, flags, p.text("mode=755")),
		newCall("make /dev/pts", unix.SYS_MKDIRAT, 0, p.text(dir+"/pts"), 0o755),
	}
	for _, path := range slices.Sorted(maps.Keys(fixedLinks)) {
		calls = append(calls, newCall("link "+path, unix.SYS_SYMLINKAT, p.text(fixedLinks[path]), 0, p.text(stepRoot+path)))
	}
	for _, d := range devices {
		node := p.text(stepRoot + d.path)
		calls = append(calls,
			newCall("make "+d.path, unix.SYS_MKNODAT, 0, node, unix.S_IFCHR, uintptr(unix.Mkdev(d.major, d.minor))),
			newCall("open "+d.path+" to all", unix.SYS_FCHMODAT, 0, node, 0o666))
	}
	const readOnly = flags | unix.MS_REMOUNT | unix.MS_RDONLY
	calls = append(calls, newCall("make /dev read-only", unix.SYS_MOUNT, 0, p.text(dir), 0, readOnly))
	for _, d := range devices { // so that a step finds the same mounts on every builder
		calls = append(calls, p.bind(stepRoot+d.path, stepRoot+d.path))
	}
	return calls
}

func (p *plan) mountBuild(r *request, guarded bool) systemCall {
	const build = stepRoot + WorkingDirectory
	if r.Lower == "" {
		return p.bind(spaceDir+upperName, build)
	}
	// An input and a hard link to it are one file if the overlay can follow file handles, which takes root.
	// An index would serve only inputs that already have several names, and none has.
	options := "index=off"
	if guarded && r.Redirects {
		options += ",redirect_dir=on"
	}
	// Without volatile, each unmount would sync the whole disk.
	return p.overlay(build, 0, guarded, options+",volatile,upperdir="+spaceDir+upperName+
		",workdir="+spaceDir+workName+",lowerdir="+overlayEscaper.Replace(r.Lower))
}
