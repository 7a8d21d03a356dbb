package ninja

// Root may build in a user's directory, as for an install. What ninja would have left alone, or written in place, must stay the user's.

import (
	"io/fs"
	"os"
	"path"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/state"
)

// giveTo has a file of root's belong to the owner of another, if root runs this and that is somebody else.
func giveTo(name string, like disk.Stat) {
	if os.Geteuid() != 0 || !like.Exists() || like.User == 0 {
		return
	}
	if now := disk.StatOf(name); now.Exists() && now.User == 0 && (now.IsDir() || now.Links == 1) {
		_ = os.Lchown(name, int(like.User), int(like.Group)) // the file system may have no such user
		if now.IsRegular() && now.Mode&0o6000 != 0 {
			_ = unix.Chmod(name, now.Mode&0o7777) // a new owner clears those bits
		}
	}
}

// keepOwner follows a write by a task. was is the file that Quarry took from there, if any.
func (b *build) keepOwner(id disk.ID, was disk.Stat, asked bool) {
	dir := b.files.Stat(b.dir)
	if dir.User == 0 || os.Geteuid() != 0 {
		return
	}
	if !was.Exists() && !asked && b.inProject(id) {
		was = dir
	}
	giveTo(b.files.Path(id), was)
	b.files.Refresh(id)
}

// returnRecords gives Quarry's own files to the owner of the build directory.
func (p *Project) returnRecords() {
	if dir := disk.StatOf(p.runner.Dir); os.Geteuid() == 0 && dir.User != 0 {
		_ = filepath.WalkDir(path.Join(p.runner.Dir, state.Dir), func(name string, _ fs.DirEntry, _ error) error { // it passes over errors
			giveTo(name, dir)
			return nil
		})
	}
}

// keepOwners follows a command's run.
func (a *attempt) keepOwners() {
	for id := range a.fresh {
		if _, former := a.formers[id]; !former {
			a.keepOwner(id, disk.Stat{}, a.asked)
		}
	}
	for id, old := range a.formers {
		if !old.stays {
			a.keepOwner(id, old.stat, a.asked)
		}
	}
}
