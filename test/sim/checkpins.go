package sim

import (
	"errors"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
	"github.com/quarrylabs/quarry/test/model"
)

const (
	tallyRenewals  = "renewals of pins"
	tallyAccounts  = "answers about pinned builds past their retention"
	tallyOutlasted = "collections beside a pin"
)

// owesAnswers reports whether a build is pinned, or else within its retention time.
func (k *checker) owesAnswers(id string) bool {
	return k.claims[id].pinned || !k.lapsed(id)
}

// checkRenewal demands that nothing is lost of such a build.
func (k *checker) checkRenewal(pin *wire.Pin) {
	if k.tally[tallyRenewals]++; pin.GetLost() && k.owesAnswers(pin.GetBuild()) {
		k.failf(rulePins, "the pin of %s is lost", pin.GetBuild())
	}
}

// toldAccount demands that the answers about a kept build never change, and that a pin keeps all that they name.
func (k *checker) toldAccount(o *order, told account) {
	c := k.claims[o.id()]
	switch {
	case !k.owesAnswers(o.id()) || errors.Is(told.err, content.ErrUnavailable):
		return
	case told.err != nil || !proto.Equal(told.record.GetResult(), o.result):
		k.failf(rulePins, "%s has no steps, or another result: %v", o.id(), told.err)
	case c.listing != nil && !proto.Equal(c.listing, told.listing):
		k.failf(rulePins, "the steps of %s were %v, and are now %v", o.id(), c.listing, told.listing)
	}
	if slices.ContainsFunc(told.listing.GetSteps(), (*wire.StepLine).GetUnproved) {
		return // it says that more may be lost
	}
	if c.listing = told.listing; !c.pinned {
		return
	}
	if k.cluster.Now()-c.endedAt > k.cluster.shape.retention {
		k.tally[tallyAccounts]++
	}
	for _, line := range told.listing.GetSteps() {
		for _, node := range namedIn(line) {
			if len(line.GetLost()) == 0 && node.Size > 0 && node.Kind != content.KindLink {
				k.claim(o.id(), node.Ref)
			}
		}
	}
}

// outlastPins demands that the caches come to hold only what the remaining pins keep, and that those keep it all.
func (c *cluster) outlastPins(orders []*order) {
	c.restore()
	c.wait(2 * c.shape.retention)
	k, kept := c.checker, map[content.Ref]bool{}
	for _, o := range orders {
		if claim := k.claims[o.id()]; claim != nil && claim.pinned {
			c.users.start(func(s *store) { c.users.askAbout(s, o) })
			k.tally[tallyOutlasted]++
		} else if k.ledger.Pin([]byte(o.id())) != nil { // by a request that its user had given up
			c.users.start(func(s *store) { c.users.unpin(s, o) })
		}
	}
	c.awaitBuilds(schedulerPatience)
	for _, pin := range k.ledger.Pins() {
		record, err := k.ledger.Build(pin.GetBuild())
		c.must(err)
		listing := new(wire.StepsBatch)
		c.must(proto.Unmarshal(k.read(wire.ToRef(record.GetListing()))[len(listingHeader):], listing))
		roots := slices.Clone(k.claims[pin.GetBuild()].refs)
		for _, node := range namedIn(listing.GetSteps()...) {
			roots = append(roots, node.Ref)
		}
		for _, line := range listing.GetSteps() { // a pin keeps both runs' reports, whichever the line has
			if entry := k.trace[wire.ToDigest(line.GetId())]; entry != nil {
				later, err := k.ledger.StandIns([]*step.Entry{entry}, step.Sight{Until: record.GetFinishedIndex()})
				c.must(err)
				roots = append(roots, entry.Reports, later[0].Reports)
			}
		}
		sealed := k.recipes[wire.ToRef(record.GetRequest().GetRecipe())]
		for _, merge := range model.Interpret(sealed, image).Merges { // these are outputs of its steps, but have no line
			roots = append(roots, merge.Ref)
		}
		for _, root := range roots {
			for _, ref := range k.closure(root) {
				kept[ref] = true
			}
		}
	}
	c.wait(2 * c.shape.retention)
	for _, n := range c.caches {
		for _, ref := range n.store.List(0, math.MaxInt).Refs {
			if owner := k.claimant(ref); !kept[ref] && owner != "" {
				k.failf(rulePins, "%s still has %s of %s, which no pin keeps", n.Name, ref.Digest, owner)
			}
		}
	}
}

// claimant returns a build that has needed a blob, or "".
func (k *checker) claimant(ref content.Ref) string {
	for _, id := range k.buildIDs {
		if c := k.claims[id]; c != nil && slices.Contains(c.refs, ref) {
			return id
		}
	}
	return ""
}
