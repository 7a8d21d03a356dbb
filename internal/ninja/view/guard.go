package view

import (
	"errors"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/ninja/local"
	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
	"github.com/quarrylabs/quarry/internal/step"
)

// ownSettings matches what the view's namespaces for the network and IPC change in /proc.
var ownSettings = lazy.Regexp(`^/proc/(net|sysvipc|sys/(net|fs/mqueue|kernel/(msg|sem|shm)\w*))(/|$)`)

// keepersName matches the files by which a search among all processes asks what the first one is. CMake reads only
// "stat", to find its own children.
var keepersName = lazy.Regexp(`^/proc/1/(status|cmdline|comm|exe)$`)

// A processSearch follows a command's accesses. It is true once that has listed the processes.
type processSearch bool

func (listed *processSearch) obstacleIn(access tracer.Access) string {
	if access.Kind == tracer.List && filepath.Clean(access.Path) == "/proc" {
		*listed = true
	} else if bool(*listed) && keepersName().MatchString(access.Path) {
		return "it looks for other processes"
	}
	return ""
}

// obstacleIn says why an access that is about to happen would reach out of the view, or fail only there. A command may
// carry on after such a failure, so the kernel's refusal alone would let a wrong result pass for a right one.
func obstacleIn(access tracer.Access, use tracer.Use, seen *local.Observation) string {
	if access.Kind == tracer.Execute {
		return obstacleInProgram(access.Path)
	} else if use == tracer.Network {
		return "it uses the network"
	} else if access.Kind != tracer.Look || use == tracer.Examine || use == tracer.Stat || use == tracer.AnySocket {
		return ""
	}
	if use != tracer.Read && (step.Within(access.Path, "/proc/sys") || step.Within(access.Path, "/sys")) {
		return "it changes the setting " + access.Path
	} else if ownSettings().MatchString(access.Path) {
		return "it reads " + access.Path + ", of which a view has its own"
	}
	var file unix.Stat_t
	flags := unix.AT_SYMLINK_NOFOLLOW
	if access.Follow {
		flags = 0
	}
	if unix.Fstatat(unix.AT_FDCWD, access.Path, &file, flags) != nil {
		return ""
	}
	kind := map[uint32]string{
		unix.S_IFSOCK: "socket", unix.S_IFIFO: "FIFO", unix.S_IFCHR: "device", unix.S_IFBLK: "device",
	}[file.Mode&unix.S_IFMT]
	if kind == "" {
		return ""
	}
	at, _ := filepath.EvalSymlinks(access.Path) // it has just been found
	if made := seen.Files[at]; slices.Contains(devices, at) || made != nil && made.Changed && !made.First.Exists() {
		return ""
	}
	return "it uses the " + kind + " " + at
}

// A socketGuard takes the place of Landlock's rule for sockets, on a kernel that lacks it. The command could change an
// address once the guard has read it. So no call that could lead to a socket by its path reaches the kernel.
type socketGuard struct {
	absent unix.Errno // the answer to the present access
}

func (g *socketGuard) obstacleIn(access tracer.Access, use tracer.Use) string {
	const why = ", which needs Landlock's version 9 in a view"
	if g.absent = 0; use == tracer.AnySocket {
		return "it uses a local socket" + why
	} else if use != tracer.Connect || access.Kind != tracer.Look {
		return ""
	} else if errors.As(unix.Stat(access.Path, new(unix.Stat_t)), &g.absent) { // glibc asks for nscd's in each getpwuid
		return ""
	}
	return "it uses the socket " + access.Path + why
}

func obstacleInProgram(program string) string {
	var file unix.Stat_t
	if unix.Access(program, unix.X_OK) != nil || unix.Stat(program, &file) != nil || file.Mode&unix.S_IFREG == 0 {
		return ""
	}
	if local.GainsRights(program) {
		return "it runs " + program + ", which gains rights"
	}
	if unix.Access(program, unix.R_OK) != nil { // the tracer could not read its memory
		return "it runs " + program + ", which cannot be read"
	}
	return ""
}

// gitObject matches a file below the objects of a repository, and in that their directory.
var gitObject = lazy.Regexp(`^(.*/objects)/([0-9a-f]{2}|pack|info(/commit-graphs)?)/[^/]+$`)

// refusalOf has "git clone" copy the objects of a local repository, as it does from another disk. A hard link gives an
// old file another inode in an overlay, which git takes for an attack.
func refusalOf(access tracer.Access) unix.Errno {
	if access.Kind != tracer.HardLink {
		return 0
	}
	from, to := gitObject().FindStringSubmatch(filepath.Clean(access.Path)),
		gitObject().FindStringSubmatch(filepath.Clean(access.Other))
	if from != nil && to != nil && from[1] != to[1] && unix.Access(from[1]+"/../HEAD", unix.F_OK) == nil {
		return unix.EXDEV
	}
	return 0
}
