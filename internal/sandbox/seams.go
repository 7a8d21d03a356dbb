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

// StampsChanges reports whether the files of a Space in memory get a new time of change for all that a step does to
// them, unless its Findings say otherwise. An older tmpfs gives none for a punched hole, or for some attributes.
func (s *Sandbox) StampsChanges() bool { return s.config.Guarded && kernelIsAtLeast(6, 6) }
