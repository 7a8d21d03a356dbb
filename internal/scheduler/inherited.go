package scheduler

import (
	"slices"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
)

// mayHaveBucket is false once a cache node has said that it has none. Nodes with disks of their own keep their blobs under any signing key.
func (s *scheduler) mayHaveBucket() bool {
	return !slices.ContainsFunc(s.roster.Members().Caches, func(member cluster.Member) bool {
		answer := s.caches.Report(member.Name).Answer
		return answer != nil && !answer.GetBucket()
	})
}
