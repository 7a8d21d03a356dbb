package filetree

// This file tells whether what git has said after a scan is true of the files that were scanned.

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
)

// A mark differs once a file or a directory has been written, even if that was undone. It is never 0.
type mark uint64

func markOf(seconds, nanoseconds, size int64) mark {
	const odd = 0x9e3779b97f4a7c15
	return mark(uint64(seconds*1e9+nanoseconds)*odd+uint64(size))<<1 | 1
}

func markOfStat(stat *unix.Stat_t) mark {
	seconds, nanoseconds := stat.Ctim.Unix()
	return markOf(seconds, nanoseconds, stat.Size)
}

// Recheck takes a directory that has been resolved, as Locate names it. It returns a *content.ChangedError if, since
// then, a file in it has gone, or one that git tracks has come or been written.
func (s *Scanner) Recheck(ctx context.Context, dir string) (err error) {
	outcomes := join{left: 1, then: func(first error) { err = first }}
	var jobs []job
	var add func(key scanKey)
	add = func(key scanKey) {
		found, isScanned := s.scans.Load(key)
		if !isScanned {
			return
		}
		d := found.(*scan)
		if rank := len(jobs); d.checkout != nil {
			outcomes.expect(1)
			jobs = append(jobs, func(r *reader) {
				outcomes.report(rank, explain(d.at, r.inDirectory(d.at, func(fd int) error { return r.recheck(d, fd) })))
			})
		}
		for _, entry := range d.entries {
			if entry.Kind == content.KindDirectory {
				add(d.child(entry.Name))
			}
		}
	}
	add(scanKey{location{dir}, true})
	add(scanKey{location{dir}, false})
	runJobs(ctx, nil, jobs)
	outcomes.report(0, nil)
	return err
}

func (r *reader) recheck(d *scan, fd int) error {
	listing := d.checkout.Below(d.at.path)
	marks := slices.DeleteFunc(slices.Clone(d.marks), func(m mark) bool { return m == 0 }) // those of files remain
	for _, entry := range d.entries {
		var err error
		var isSame bool
		switch entry.Kind {
		case content.KindFile:
			var stat unix.Stat_t
			stat, err = statMember(fd, entry.Name)
			isSame, marks = markOfStat(&stat) == marks[0] || !listing.Has(entry.Name), marks[1:]
		case content.KindLink:
			var now content.Node
			now, _, err = r.readMember(fd, &entry)
			isSame = now == entry.Node
		default:
			continue
		}
		if errors.Is(err, unix.EINVAL) || err == nil && !isSame { // the first is no link any more
			err = errChanged
		}
		if err != nil {
			return explain(d.at.child(entry.Name), err)
		}
	}
	var stat unix.Stat_t
	if err := unix.Fstat(fd, &stat); err != nil || markOfStat(&stat) == d.mark {
		return err
	}
	members, _, err := r.list(fd, d.at, true)
	for _, m := range members {
		if content.Find(d.entries, m.Name) == nil && listing.Tracks(m.Name) {
			return explain(d.at.child(m.Name), errChanged)
		}
	}
	return err
}
