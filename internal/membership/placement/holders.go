package placement

// Holders sums up the nodes that have one blob.
type Holders struct {
	Nodes int
	Zone  string // the one that they all are in, or ""
}

// Add counts a node of a zone, which may be "".
func (h *Holders) Add(zone string) {
	if h.Nodes++; h.Nodes == 1 {
		h.Zone = zone
	} else if zone != h.Zone {
		h.Zone = ""
	}
}
