package sandbox

import "github.com/quarrylabs/quarry/internal/sandbox/seams"

// FollowSeams precedes a run, and end follows it. That finds nil unless the run was guarded.
func (s *Space) FollowSeams() (end func() (*seams.Findings, error), _ error) {
	if !s.sandbox.config.Guarded {
		return func() (*seams.Findings, error) { return nil, nil }, nil
	}
	watcher, _ := seams.Open() // CanGuard has tried that
	return watcher.Follow(s.line.number)
}
