package ninja

// Root may build in a user's directory, as for an install. What ninja would have left alone must be the user's again afterwards.
// Until then, edges find the owners of a clean build.

import (
	"io/fs"
	"os"
	"path"
	"path/filepath"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/state"
)

// An owner is that of a file.
type owner struct{ User, Group uint32 }

func ownerOf(stat disk.Stat) owner { return owner{stat.User, stat.Group} }

// give changes a file's owner, if this process is root and the file is root's. It spares one that would lend its owner's rights.
func (o owner) give(name string) {
	if now := disk.StatOf(name); o.User != 0 && now.Exists() && now.User == 0 && os.Geteuid() == 0 && (now.IsDir() || now.Mode&0o6000 == 0) {
		_ = os.Lchown(name, int(o.User), int(o.Group)) // the file system may have no such user
	}
}

// keepOwner follows a task's write. was is the file that Quarry took from there, if any, and same says that it has come back equal.
// A directory is given back in more cases than a file, since the user could not empty one of root's.
func (b *build) keepOwner(t *task, id disk.ID, was disk.Stat, same bool) {
	dir := b.files.Stat(b.dir)
	if dir.User == 0 || os.Geteuid() != 0 {
		return
	}
	name := b.files.Path(id)
	isDir, asked := disk.StatOf(name).IsDir(), b.verdictOn(t, map[*task]*verdict{}).runs
	if !was.Exists() && !asked && b.inProject(id) {
		was = dir
	}
	if was.User != 0 && (isDir || same || !asked) && b.startWarden() == nil {
		b.owners[name] = ownerOf(was)
		b.warden.tell(notice{Edge: "|owners", Debt: debt{Owners: map[string]owner{name: ownerOf(was)}}}) // no edge has that name
	}
}

// keepOwners follows a command's run.
func (a *attempt) keepOwners() {
	for id := range a.fresh {
		if _, former := a.formers[id]; !former {
			a.keepOwner(a.task, id, disk.Stat{}, false)
		}
	}
	for id, old := range a.formers {
		if !old.stays {
			a.keepOwner(a.task, id, old.stat, old.signature == a.files.Sign(id, disk.Bytes))
		}
	}
}

// keepOwnersSince follows a run of the generator that ninja would skip, which replaces the manifest and ninja's logs too.
func (p *Project) keepOwnersSince(began int64) {
	dir := disk.StatOf(p.runner.Dir)
	if dir.User == 0 || os.Geteuid() != 0 {
		return
	}
	_ = filepath.WalkDir(p.runner.Dir, func(name string, _ fs.DirEntry, _ error) error { // it passes over errors
		if disk.StatOf(name).Changed >= began {
			p.owners[name] = ownerOf(dir)
		}
		return nil
	})
}

// giveBack comes last in a build, or follows its death. It spares a file that also has a name which was not the user's.
func (p *Project) giveBack() {
	names := map[uint64]uint32{} // by inode
	for name := range p.owners {
		names[disk.StatOf(name).Inode]++
	}
	for name, o := range p.owners {
		if stat := disk.StatOf(name); (stat.IsDir() || stat.Links == names[stat.Inode]) && !isBehindLink(name) {
			o.give(name)
		}
	}
	if dir := disk.StatOf(p.runner.Dir); os.Geteuid() == 0 && dir.User != 0 {
		_ = filepath.WalkDir(path.Join(p.runner.Dir, state.Dir), func(name string, _ fs.DirEntry, _ error) error { // it passes over errors
			if stat := disk.StatOf(name); stat.IsDir() || stat.Links == 1 {
				ownerOf(dir).give(name)
			}
			return nil
		})
	}
}
