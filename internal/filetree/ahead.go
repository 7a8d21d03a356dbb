package filetree

// This file reads ahead while git lists its index, which takes a fifth as long as a scan. See journal/ignored-files.md.
//
// Invariant: what is read ahead only spares a later scan its system calls. Nothing of it is content until that scan,
// which heeds git, comes to the same directory and keeps the same member.

import (
	"context"
	"runtime"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
)

// readAhead goes through some directories until the context ends. It leaves git a processor.
func (s *Scanner) readAhead(ctx context.Context, dirs []string) {
	var jobs []job
	for _, dir := range dirs {
		jobs = append(jobs, s.lookAhead(location{dir}))
	}
	runJobsOn(ctx, runtime.GOMAXPROCS(0)-1, s.options.Stats, jobs)
}

// lookAhead passes over every error, which the scan meets again if it matters.
func (s *Scanner) lookAhead(at location) job {
	return func(r *reader) {
		_ = r.inDirectory(at, func(fd int) error {
			members, hasGit, err := r.list(fd, at, true)
			if err != nil {
				return err
			}
			members = slices.Clone(members)
			r.hasty, r.ahead = true, true
			for i := range members {
				switch m := &members[i]; {
				case r.pool.ctx.Err() != nil:
				case m.Kind == content.KindDirectory:
					r.pool.add(s.lookAhead(at.child(m.Name)))
				case m.Kind == content.KindFile:
					if node, err := r.readMember(fd, m); err == nil && node.Kind == content.KindFile {
						m.Node = node
					}
				}
			}
			s.mu.Lock()
			defer s.mu.Unlock()
			s.ahead[at] = lookedAt{members, hasGit}
			return nil
		})
	}
}

// A lookedAt is what the method list returns.
type lookedAt struct {
	members []content.Entry
	hasGit  bool
}
