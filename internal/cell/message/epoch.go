package message

import (
	"cmp"
	"fmt"
)

// An Epoch names one life of a cell. Only a leader begins one, so no two are the same.
type Epoch struct {
	Term   uint64 // of that leader
	Number uint64 // how many it had begun before
}

// An epoch numbers its leases and its proposals within a range of its own. So a lease's name says which epoch gave it,
// to builders and leaders of any release. At 20,000 a second, a range lasts for 27 years.
const serialBits = 44

// FirstSerial returns the start of the epoch's range.
func (e Epoch) FirstSerial() uint64 { return e.Number << serialBits }

// EpochOf returns the epoch that gave the lease with that term and serial.
func EpochOf(term, serial uint64) Epoch { return Epoch{term, serial >> serialBits} }

// Compare orders epochs by when they began.
func (e Epoch) Compare(other Epoch) int {
	return cmp.Or(cmp.Compare(e.Term, other.Term), cmp.Compare(e.Number, other.Number))
}

func (e Epoch) String() string { return fmt.Sprintf("%d.%d", e.Term, e.Number) }
