package scheduler

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/wire"
)

// foreignBefore tells the builds that may have begun under another signing key, and so in other folders of a bucket.
// A new key takes a restart, so they are older than this process. Nodes with disks of their own keep their blobs under any key.
func (s *scheduler) foreignBefore(started time.Time) func(*wire.Build) bool {
	hasDisk := func(member cluster.Member) bool {
		answer := s.caches.Report(member.Name).Answer
		return answer != nil && !answer.GetBucket()
	}
	return func(build *wire.Build) bool {
		return build.GetAccepted() < started.UnixMicro() && !slices.ContainsFunc(s.roster.Members().Caches, hasDisk)
	}
}
