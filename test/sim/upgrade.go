package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/version"
	"github.com/quarrylabs/quarry/internal/wire"
	"github.com/quarrylabs/quarry/test/model"
	"github.com/quarrylabs/quarry/test/sim/kernel"
)

// One program cannot hold the messages of two releases, so no field is ever unknown here. All else of an upgrade is:
// each node's restart, builders of two behaviours or systems, canaries, steps back, and the fact that ends it.

const (
	tallyCanaries = "canaries ahead of their platform"
	tallyRestarts = "builds started again on another image"
)

// nextImages are those of the next release's builders, and of builders with other packages.
func nextImages() []content.Digest {
	release := image
	release[len(release)-1]++
	return []content.Digest{release, release, step.StampImage(content.Sum([]byte("other packages")))}
}

// upgradeStorm restarts every node in turn under builds, mostly beside a storm's faults.
func upgradeStorm(c *cluster) {
	s := randomShape(c)
	s.builders, s.upgrading = s.builders+1, true
	c.found(s)
	c.workload.spread = 100 * time.Millisecond << c.Random.IntN(5)
	n, length := &nemesis{cluster: c}, 6*time.Second+c.Within(8*time.Second)
	n.planUpgradeOrders(length)
	if !c.Chance(3) {
		n.planFaults(length, nil)
	}
	next, turns := kernel.Pick(c.Kernel, nextImages()), slices.Clone(c.nodes)
	for range 2 * c.Random.IntN(3) { // back, and ahead again
		turns = append(turns, c.builders[0].node, c.builders[1].node)
	}
	for _, i := range c.Random.Perm(len(turns)) {
		if b, builds := turns[i].role.(*builder); builds {
			b.image = map[content.Digest]content.Digest{image: next, next: image}[b.image]
			grace := c.Within(time.Second)
			n.dismiss(b, grace, grace+10*time.Millisecond)
		} else {
			turns[i].kill()
			c.Schedule(c.Within(200*time.Millisecond), turns[i].start)
		}
		c.wait(length / time.Duration(len(turns)))
	}
	c.wait(time.Second)
	n.over = true
	n.connectMajority()
	c.raiseProtocol()
	c.awaitBuilds(2 * time.Minute)
	c.conclude()
}

func (n *nemesis) planUpgradeOrders(length time.Duration) {
	root := model.Directory(map[string]*model.Value{"sh": model.File("sh")})
	ownImage := model.Input{Path: content.ImagePath, Reference: model.Reference{Local: root}}
	recipes := []*model.Value{fan("rooted", n.workload.steady, 6, ownImage)}
	for range 3 {
		recipes = append(recipes, n.workload.randomRecipe())
	}
	for i := range 6 + n.Random.IntN(6) {
		o := &order{
			user: "user", key: fmt.Sprint(i), recipe: kernel.Pick(n.Kernel, recipes),
			check: n.Chance(8), canary: n.Chance(3), priority: kernel.Pick(n.Kernel, priorities),
		}
		n.Schedule(n.Within(length), func() { n.users.build(o) })
	}
}

// raiseProtocol mirrors scheduler/upgrade.go. From then on, schedulers look through each fact for unknown fields.
func (c *cluster) raiseProtocol() {
	var asked *term
	c.await("the protocol to be raised", 2*time.Minute, func() bool {
		leader := c.leader()
		if leader != nil && leader.life.term != asked {
			asked = leader.life.term
			asked.Propose(&wire.Fact{Kind: &wire.Fact_ProtocolRaised{ProtocolRaised: version.Protocol}})
		}
		return leader != nil && leader.life.replica.State().RecordedProtocol() == version.Protocol
	})
}

// judgedImage returns the one image from which all results of the judged build must come.
func (k *checker) judgedImage() content.Digest {
	if images := k.judged.GetImages(); len(images) > 0 {
		return wire.ToDigest(images[0].GetImage())
	}
	return image
}

// restarted notes that a build no longer waits for its steps of another image.
func (k *checker) restarted(id string) {
	k.tally[tallyRestarts]++
	for _, fates := range k.leases {
		for _, fate := range fates {
			if fate.protector == id {
				fate.protector = ""
			}
		}
	}
}

// noteImages takes a build's record, which may be nil.
func (k *checker) noteImages(record *wire.Build) {
	if k.imagesHad == nil {
		k.imagesHad = map[string][]content.Digest{}
	}
	for _, had := range record.GetImages() {
		k.imagesHad[record.GetId()] = append(k.imagesHad[record.GetId()], wire.ToDigest(had.GetImage()))
	}
}

// differedOnAnEarlierImage reports whether a check needed a random step on an image that it has had, and that step has
// run twice. A new start does not undo what a check has found.
func (k *checker) differedOnAnEarlierImage(record *wire.Build, id step.ID) bool {
	return record.GetRequest().GetCheck() && len(k.attempts[id]) > 1 &&
		slices.ContainsFunc(k.imagesHad[record.GetId()], func(had content.Digest) bool {
			tree := model.Interpret(k.recipes[wire.ToRef(record.GetRequest().GetRecipe())], had).Steps[id]
			return tree != nil && step.Identify(k.cluster.workload.dice.Command(), tree.Digest, had) == id
		})
}
