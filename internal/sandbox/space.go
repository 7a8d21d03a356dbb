package sandbox

import (
	"errors"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/volume"
)

// jailLife is how long an unused jail is kept. That outlasts the pause between two rebuilds, and bounds the memory of
// its stash.
const jailLife = 5 * time.Minute

// The directories of a Space.
const upperName, workName, tmpName = "/upper", "/work", "/tmp"

// A Space holds the files of one run, which have no path on the machine.
// It is the tmpfs of a jail, or else a volume, and has that to itself.
type Space struct {
	sandbox *Sandbox
	line    *line
	dir     string
	volume  *volume.Volume // nil in memory
}

// CanOverlay reports whether a run can have a Lower. Unguarded, before Linux 6.6, that takes a volume.
func (s *Sandbox) CanOverlay() bool { return !s.diskOnly || s.fuse != nil }

// NewSpace returns an empty Space. One on disk is for a step that Outgrew its memory, and holds its /tmp too.
// That one takes /dev/fuse.
func (s *Sandbox) NewSpace(onDisk bool) (*Space, error) {
	if onDisk || s.diskOnly {
		return s.NewDiskSpace(volume.Options{Overlaid: true})
	}
	return s.inMemory(false, nil)
}

// NewPlainSpace is NewSpace for a run with no Lower, which can be in memory on any kernel.
func (s *Sandbox) NewPlainSpace(onDisk bool) (*Space, error) {
	if onDisk {
		return s.NewDiskSpace(volume.Options{})
	}
	return s.NewSpaceBy(nil)
}

// NewSpaceBy is NewPlainSpace in memory, in the idle jail whose Stash has the label that ranks highest.
func (s *Sandbox) NewSpaceBy(rank func(label any) int) (*Space, error) { return s.inMemory(true, rank) }

func (s *Sandbox) inMemory(plain bool, rank func(label any) int) (*Space, error) {
	l := s.takeIdle(plain, rank)
	for ; l != nil && !l.alive(); l = s.takeIdle(plain, rank) {
		l.close()
	}
	var err error
	if l == nil {
		if l, err = s.dial(); err != nil {
			return nil, s.explain(err)
		}
	}
	space := &Space{sandbox: s, line: l, dir: pathOf(l.files)}
	if l.furnished {
		return space, nil
	}
	l.furnished = true
	l.uppers++
	return space.furnish()
}

// NewDiskSpace returns a Space on disk, and fills in the size and the owner itself.
// It has so much room that a step is ended for its limit before a write or an inode is refused.
func (s *Sandbox) NewDiskSpace(o volume.Options) (*Space, error) {
	const spare, largest = 64 << 30, 15 << 40
	o.Bytes, o.AsRoot = min(4*min(s.config.Limits.DiskBytes, largest)+spare, largest), s.config.Guarded
	v, err := volume.New(s.config.Dir, o)
	if err != nil {
		return nil, err
	}
	l, err := s.dial(v.Mount)
	if err != nil {
		v.Close()
		return nil, s.explain(err)
	}
	go func() {
		<-v.Done()
		l.stop()
	}()
	return (&Space{sandbox: s, line: l, dir: pathOf(l.files), volume: v}).furnish()
}

func (s *Space) furnish() (*Space, error) {
	err := errors.Join(s.mkdir(upperName, 0o755), os.Mkdir(s.dir+workName, 0o700))
	if s.OnDisk() {
		err = errors.Join(err, os.Mkdir(s.dir+tmpName, 0), os.Chmod(s.dir+tmpName, os.ModeSticky|0o777))
	}
	if err != nil {
		s.line.furnished = false
		s.Release()
		return nil, err
	}
	return s, nil
}

func (s *Space) mkdir(name string, mode os.FileMode) error {
	uid, gid := s.Owner()
	return errors.Join(os.Mkdir(s.dir+name, mode), os.Chmod(s.dir+name, mode), os.Chown(s.dir+name, uid, gid))
}

// Upper returns the path, for this process alone, of the directory that receives all that the step writes to /build.
// What is there at the start is in /build too, and is not the step's doing. It gives /build its own mode and times.
func (s *Space) Upper() string { return s.dir + upperName }

// Stash returns a free path beside Upper, which no step can reach, and a label that is nil at first.
// What the caller puts in either stays with the jail.
func (s *Space) Stash() (path string, label *any) { return s.dir + "/stash", &s.line.label }

// OnDisk may be true unasked, before Linux 6.6.
func (s *Space) OnDisk() bool { return s.volume != nil }

// Intact fails if the disk has failed the Space by now. All that came of its files is then void.
func (s *Space) Intact() error {
	if s.volume == nil {
		return nil
	}
	return s.volume.Err()
}

// Owner returns the ids that the builder must give to what it creates in Upper, or -1 where they are its own.
func (s *Space) Owner() (uid, gid int) {
	if s.sandbox.config.Guarded {
		return hostID, hostID
	}
	return -1, -1
}

// Release removes the files. When it returns, nothing uses the run's Lower. It may be called again.
func (s *Space) Release() {
	l := s.line
	if s.line = nil; l == nil {
		return
	}
	reusable := l.settle()
	if s.volume != nil {
		defer s.volume.Close()
		reusable = false
		_, _ = RemoveAll(s.Upper()), RemoveAll(s.dir+tmpName) // or else they are written out first
	}
	if reusable && s.clear(l) {
		s.sandbox.addIdle(l)
	} else {
		l.close()
	}
}

// clear reports whether a Space in memory is as new again. An Upper that is kept may still be mounted.
func (s *Space) clear(l *line) bool {
	if !l.furnished {
		return errors.Join(RemoveAll(s.Upper()), RemoveAll(s.dir+workName)) == nil
	}
	if l.fresh == [5]any{} {
		l.fresh = attributesOf(s.dir + workName) // which no step can reach
	}
	err := errors.Join(remove(s.Upper(), true), unix.Chmod(s.Upper(), 0o755), unix.Utimes(s.Upper(), nil))
	return err == nil && attributesOf(s.Upper()) == l.fresh
}

// attributesOf returns a directory's flags, and the length of the names of its extended attributes.
// The errors are part of that, since a kernel may keep neither.
func attributesOf(dir string) [5]any {
	fd, err := unix.Open(dir, unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return [5]any{dir} // which equals no other's
	}
	defer closeDescriptors(fd)
	flags, flagsErr := unix.IoctlGetUint32(fd, unix.FS_IOC_GETFLAGS)
	names, namesErr := unix.Flistxattr(fd, nil)
	return [5]any{nil, flags, flagsErr, names, namesErr}
}

// takeIdle prefers a jail whose last run was as plain as the next, since a change takes an unmount, which waits for
// every processor. Then it goes by rank, and then takes the jail that was used last, so that a surplus expires.
func (s *Sandbox) takeIdle(plain bool, rank func(label any) int) *line {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.idle) == 0 {
		return nil
	}
	best, highest := len(s.idle)-1, -1
	for i, l := range slices.Backward(s.idle) {
		if l.furnished != plain {
			continue
		} else if rank == nil {
			best = i
			break
		} else if r := rank(l.label); r > highest {
			best, highest = i, r
		}
	}
	l := s.idle[best]
	s.idle = slices.Delete(s.idle, best, best+1)
	l.expiry.Stop()
	return l
}

func (s *Sandbox) addIdle(l *line) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.closed.Err() != nil {
		l.close()
		return
	}
	s.idle = append(s.idle, l)
	l.expiry = time.AfterFunc(jailLife, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if at := slices.Index(s.idle, l); at >= 0 {
			s.idle = slices.Delete(s.idle, at, at+1)
			l.close()
		}
	})
}
