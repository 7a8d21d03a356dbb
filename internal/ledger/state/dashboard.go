package state

// presentDashboard names the one row that has the address.
const presentDashboard = "present"

// Dashboard returns the address of the company's dashboard, which ends with a slash, or "".
func (s *State) Dashboard() string {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.dashboards[presentDashboard].GetUrl()
}
