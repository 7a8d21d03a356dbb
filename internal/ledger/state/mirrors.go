package state

// presentMirrors names the one row that has the prefixes.
const presentMirrors = "present"

// FetchFrom returns the prefixes below which fetches may ask. The caller must not change them.
func (s *State) FetchFrom() []string {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.mirrors[presentMirrors].GetPrefixes()
}
