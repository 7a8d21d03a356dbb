package message

import (
	"cmp"
	"fmt"

	"github.com/quarrylabs/quarry/internal/wire"
)

// An Epoch names one life of a cell. Only a leader begins one, so no two are the same.
type Epoch struct {
	Term   uint64 // of that leader
	Number uint64 // unlike that of any other of that term, or of any that is running
}

// An epoch numbers its leases and its proposals within a range of its own. So a lease's name says which epoch gave it,
// to builders and leaders of any release. At 20,000 a second, a range lasts for 27 years.
const serialBits = 44

// EpochNumbers is how many ranges there are.
const EpochNumbers = 1 << (64 - serialBits)

// FirstSerial returns the start of the epoch's range.
func (e Epoch) FirstSerial() uint64 { return e.Number << serialBits }

// EpochOf returns the epoch that gave the lease with that term and serial.
func EpochOf(term, serial uint64) Epoch { return Epoch{term, serial >> serialBits} }

// ProposerOf returns the Number of the epoch that has proposed a fact.
func ProposerOf(fact *wire.Fact) uint64 { return fact.GetProposal() >> serialBits }

// Compare orders epochs by when they began.
func (e Epoch) Compare(other Epoch) int {
	return cmp.Or(cmp.Compare(e.Term, other.Term), cmp.Compare(e.Number, other.Number))
}

func (e Epoch) String() string { return fmt.Sprintf("%d.%d", e.Term, e.Number) }
