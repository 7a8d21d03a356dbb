package state

// A Position says how far a copy of the ledger has come.
type Position struct {
	// Term is that of the last log entry applied since Load, or 0. All that is applied is in the log of that term's leader.
	Term  uint64
	Facts uint64 // the index of the last fact
	// Loads rises whenever the state is replaced, after which facts that were read earlier may be gone.
	Loads uint64
}

// Position returns a position that the state has reached.
func (s *State) Position() Position {
	if position := s.position.Load(); position != nil {
		return *position
	}
	return Position{}
}

// Reached notes the term of the log entry that Apply has just applied.
func (s *State) Reached(term uint64) {
	s.position.Store(&Position{Term: term, Facts: s.facts, Loads: s.Position().Loads})
}
