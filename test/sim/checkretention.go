package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/ledger/state"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// With a short retention, bytes are promised only for a while. The checker knows nothing of
// periods or stamps: it goes by the simulation's true time.

// A claim is what one build needs. It lasts from the acceptance until the retention time after the end.
type claim struct {
	refs    []content.Ref
	began   time.Duration
	ended   bool
	endedAt time.Duration
	pinned  bool             // a user was told so, and has not begun to unpin it
	listing *wire.StepsBatch // as a user was told
}

func (k *checker) collects() bool { return k.cluster.shape.retention > 0 }

func (k *checker) claim(id string, ref content.Ref) {
	if !k.collects() {
		return
	}
	if k.claims[id] == nil {
		k.claims[id] = &claim{began: k.cluster.Now()}
	}
	for _, blob := range k.closure(ref) {
		if c := k.claims[id]; blob != content.Empty && !slices.Contains(c.refs, blob) {
			c.refs = append(c.refs, blob)
			k.checkDurable(ruleOutputs, blob)
		}
	}
}

func (k *checker) claimEntry(id string, entry *step.Entry) {
	for _, output := range entry.Outputs {
		k.claim(id, output.Ref)
	}
	// A rerun in another tree need not bring back observations that were collected.
	if k.collects() && k.read(entry.Observed) != nil {
		k.claim(id, entry.Observed)
	}
}

// claimMatches claims a build's list of matches, and the entries that it names.
func (k *checker) claimMatches(id string, list content.Ref) {
	if !k.collects() || list == (content.Ref{}) {
		return
	}
	k.claim(id, list)
	const idBytes = len(step.ID{})
	_, pairs, _ := bytes.Cut(k.read(list), []byte("\n"))
	for pair := range slices.Chunk(pairs, 2*idBytes) {
		k.claimEntry(id, k.trace[step.ID(pair[idBytes:])])
	}
}

// read returns a blob from any disk, or nil.
func (k *checker) read(ref content.Ref) (data []byte) {
	for _, n := range k.cluster.caches {
		if data == nil && !n.lost {
			reader := n.store.NewReader()
			data, _ = reader.Chunk(ref, 0)
			reader.Close()
		}
	}
	return data
}

func (k *checker) claimEnds(id string) {
	if c := k.claims[id]; c != nil {
		c.ended, c.endedAt = true, k.cluster.Now()
	}
}

// lapsed reports whether a build may be forgotten. A scheduler whose timers run fast may forget that much sooner.
func (k *checker) lapsed(id string) bool {
	c := k.claims[id]
	return c != nil && c.ended && !c.pinned &&
		k.cluster.Now()-c.endedAt > time.Duration(float64(k.cluster.shape.retention)*k.fastestPace)
}

// mayHaveExpired reports whether a build has no right to an entry's outputs. They need not have been
// collected yet: repair passes over what has expired, so the last copy can be out of reach.
func (k *checker) mayHaveExpired(record *wire.Build, entry *step.Entry) bool {
	if entry.Index > record.GetAcceptedIndex() {
		return false
	}
	for other, c := range k.claims {
		live := c.ended && c.endedAt < k.claims[record.GetId()].began && !k.lapsed(other)
		if live && !slices.ContainsFunc(entry.Outputs, func(output content.Entry) bool { return !slices.Contains(c.refs, output.Ref) }) {
			return false
		}
	}
	return slices.ContainsFunc(k.cluster.caches, func(n *cacheNode) bool { return n.life.state.Horizon > 0 }) || k.tally[tallyCollected] > 0
}

func (k *checker) checkClaims() {
	for _, id := range k.buildIDs {
		if c := k.claims[id]; c != nil && !k.lapsed(id) {
			for _, ref := range c.refs {
				k.checkDurable(ruleOutputs, ref)
			}
		}
	}
}

func (k *checker) checkRemembered(ledger *state.State) {
	for _, id := range k.buildIDs {
		if k.builds[id] != nil && !k.lapsed(id) {
			record, err := ledger.Build(id)
			if k.cluster.must(err); record == nil {
				k.failf(ruleOutputs, "%s is forgotten within the retention time", id)
			}
		}
	}
}
