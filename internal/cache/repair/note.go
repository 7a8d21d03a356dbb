package repair

import (
	"encoding/json"

	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/membership/placement"
)

// A savedCoverage is part of the store's format.
type savedCoverage struct {
	Share    []byte `json:"share"`
	Epoch    uint64 `json:"epoch"`
	Position uint64 `json:"position"`
	Disk     string `json:"disk,omitempty"` // only under selfKey
}

// selfKey is no peer's name. A note has it if the node was Unharmed.
const selfKey = ""

// Note returns how far the node has come in each peer's log. It must be kept with the blobs of which it speaks, so that
// an old disk has an old note, and an empty one none.
func (s *State) Note() []byte {
	saved := map[string]savedCoverage{}
	for peer, c := range s.coverages() {
		saved[peer] = savedCoverage{Share: []byte(c.Share), Epoch: c.Cursor.Epoch, Position: c.Cursor.Position}
	}
	if s.Unharmed {
		saved[selfKey] = savedCoverage{Disk: s.disk}
	}
	note, _ := json.Marshal(saved) // it cannot fail
	return note
}

// Recall takes the note that the disk had, and what tells that disk from any copy. It comes before the first Adopt.
func (s *State) Recall(note []byte, disk string) {
	var saved map[string]savedCoverage
	_ = json.Unmarshal(note, &saved) // without one, every log is read from its start
	self, noted := saved[selfKey]
	delete(saved, selfKey)
	s.Unharmed, s.disk, s.recalled = noted && self.Disk == disk, disk, map[string]Coverage{}
	for peer, c := range saved {
		s.recalled[peer] = Coverage{placement.Share(c.Share), storage.Cursor{Epoch: c.Epoch, Position: c.Position}}
	}
}

func (s *State) coverages() map[string]Coverage {
	if s.Followers == nil {
		return s.recalled
	}
	coverages := map[string]Coverage{}
	for i, f := range s.Followers {
		if coverages[s.Plan.Peers[i].Name] = f.known; f.known == (Coverage{}) {
			coverages[s.Plan.Peers[i].Name] = f.present
		}
	}
	return coverages
}
