package filetree

// This file leaves out what git ignores and does not track.
//
// Invariant: a member of a checkout's directory is taken only if the index has it, or git was asked about it after it
// was listed. So an ignored file that appears during a scan is left out too.
//
// Readers start no process, since each has its own table of descriptors, and a copy of a pipe would never be closed.
// They put their questions aside. Once they have nothing else to do, git answers all of those at once.

import (
	"context"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/git"
)

// questions are those that the readers have put aside.
type questions struct {
	named  []namedDirectory
	listed []listedDirectory
	tops   []string // of the checkouts in directories that are taken whole
}

// A namedDirectory is one that the caller has named. It is taken whole if git ignores it.
type namedDirectory struct {
	at   location
	then func(content.Node, error)
}

// A listedDirectory has members that git may ignore.
type listedDirectory struct {
	scan    *scan
	members []content.Entry
}

// LeftOut returns the absolute paths that git ignores in the directories that were read, sorted. It has nothing of
// what lies below those. A directory's path ends with a slash.
func (s *Scanner) LeftOut() []string { return slices.Sorted(slices.Values(s.leftOut)) }

// Checkouts returns those that the scans have met. Use them only between calls.
func (s *Scanner) Checkouts() *git.Checkouts { return &s.checkouts }

// named scans a directory that the caller has named.
func (s *Scanner) named(c *pool, at location, then func(content.Node, error)) {
	if !s.options.HeedGit {
		s.directory(c, scanKey{at: at}, nil, then)
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.questions.named = append(s.questions.named, namedDirectory{at, then})
}

// putAside reports whether git must be asked about the members of a directory. The tracked directories among them are
// scanned meanwhile.
func (s *Scanner) putAside(c *pool, d *scan, members []content.Entry, hasGit bool) bool {
	if !d.heedsGit {
		if hasGit {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.questions.tops = append(s.questions.tops, d.at.path)
		}
		return false
	}
	mayBeTop := hasGit || d.at.path == s.namedTop
	if isNewCheckout := mayBeTop && (d.checkout == nil || d.checkout.Top != d.at.path); !isNewCheckout {
		if d.checkout == nil {
			return false
		}
		listing := d.checkout.Below(d.at.path)
		isUntracked := func(m content.Entry) bool {
			return m.Kind == content.KindDirectory && !listing.Tracks(m.Name) ||
				m.Kind != content.KindDirectory && !listing.Has(m.Name)
		}
		if !slices.ContainsFunc(members, isUntracked) {
			return false
		}
		for _, m := range members {
			if m.Kind == content.KindDirectory && listing.Tracks(m.Name) {
				s.directory(c, d.child(m.Name), d.checkout, func(content.Node, error) {})
			}
		}
	}
	d.parts.expect(1)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.questions.listed = append(s.questions.listed, listedDirectory{d, members})
	return true
}

// askGit returns the jobs that go on with its answers. No reader may be at work.
func (s *Scanner) askGit(ctx context.Context) (jobs []job, _ error) {
	asked := s.questions
	s.questions = questions{}
	for _, top := range asked.tops {
		s.checkouts.Around(top) // so that it is known to those who ask about a project's checkouts
	}
	var dirs, paths []string
	for _, named := range asked.named {
		dirs, s.namedTop = append(dirs, named.at.path), s.checkouts.NamedTop()
	}
	whole, err := s.checkouts.IgnoredDirectories(ctx, dirs)
	if err != nil {
		return nil, err
	}
	for _, named := range asked.named {
		key, checkout := scanKey{named.at, !whole[named.at.path]}, s.checkouts.Around(named.at.path)
		jobs = append(jobs, func(r *reader) { s.directory(r.pool, key, checkout, named.then) })
	}
	for _, listed := range asked.listed {
		for _, m := range listed.members {
			paths = append(paths, listed.scan.at.child(m.Name).path)
		}
	}
	standings, err := s.checkouts.Standings(ctx, paths)
	if err != nil {
		return nil, err
	}
	for _, listed := range asked.listed {
		d, kept := listed.scan, s.sift(listed, standings)
		d.hasLeftOut, d.checkout = len(kept) < len(listed.members), s.checkouts.Around(d.at.path)
		jobs = append(jobs, func(r *reader) {
			d.parts.report(0, r.inDirectory(d.at, func(fd int) error { return s.read(r, d, fd, kept) }))
		})
	}
	return jobs, nil
}

func (s *Scanner) sift(listed listedDirectory, standings map[string]git.Standing) (kept []content.Entry) {
	for _, m := range listed.members {
		switch name := listed.scan.at.child(m.Name).path; {
		case standings[name] != git.Ignored:
			kept = append(kept, m)
		case m.Kind == content.KindDirectory:
			s.leftOut = append(s.leftOut, name+"/")
		default:
			s.leftOut = append(s.leftOut, name)
		}
	}
	return kept
}

// dropEmptied leaves out the directories that hold only what git ignores. Git lists them as ignored, and another
// clone lacks them.
func (s *Scanner) dropEmptied(d *scan) {
	d.entries = slices.DeleteFunc(d.entries, func(entry content.Entry) bool {
		if entry.Kind != content.KindDirectory || entry.Ref != content.Empty {
			return false
		}
		child, _ := s.scans.Load(d.child(entry.Name))
		isEmptied := child.(*scan).hasLeftOut
		d.hasLeftOut = d.hasLeftOut || isEmptied
		return isEmptied
	})
}
