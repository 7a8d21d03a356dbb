package replica_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/ledger/ledgertest"
	"github.com/quarrylabs/quarry/internal/ledger/replica"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestNoSlipInAChangeOfKeyLosesABuildOrAPin(t *testing.T) {
	for seed := range *slipSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			o := &operator{group: newGroup(t, []int{3, 3, 5, 1}[seed%4], seed, []uint64{shortLog, longLog}[seed/4%2])}
			saved := o.useTheOldKey()
			o.slip(saved)
			o.startInAnyOrder()
			o.followTheManual()
			o.converge()
			for _, n := range o.nodes {
				if lost := slices.DeleteFunc(slices.Clone(o.kept), n.keeps); len(lost) > 0 {
					t.Errorf("%s lacks the builds or pins %v", n.name, lost)
				}
			}
		})
	}
}

// An operator changes a group's key, and destroys any disk but one that has all that was confirmed.
type operator struct {
	*group
	whole     *node                // whose disk that is
	kept      []string             // each names a build and a pin that were confirmed
	forgotten map[*node]*vfs.MemFS // the directories of those that are started without
}

// confirmMore has a leader confirm a build and a pin.
func (o *operator) confirmMore(leader *node) {
	name := fmt.Sprint("after-", o.results)
	for _, fact := range []*wire.Fact{
		{Kind: &wire.Fact_BuildAccepted{BuildAccepted: &wire.BuildAccepted{Id: name}}},
		{Kind: &wire.Fact_PinAdded{PinAdded: &wire.Pin{Name: []byte(name)}}},
	} {
		leader.input(func(r *replica.Replica) { r.Lead.Propose(r.Lead.Term(), replica.Encode(fact)) })
	}
	leader.record(1)
	o.whole, o.kept = leader, append(o.kept, name)
}

func (n *node) keeps(name string) bool {
	state := n.replica.State()
	return state.Pin([]byte(name)) != nil &&
		slices.ContainsFunc(state.Unfinished(), func(build *wire.Build) bool { return build.GetId() == name })
}

// useTheOldKey returns a backup that lacks the last builds.
func (o *operator) useTheOldKey() (saved []byte) {
	o.converge()
	o.confirmMore(o.leaderAmong(o.nodes))
	saved = o.whole.backUp()
	if o.random.IntN(3) == 0 {
		o.change(ledgertest.AddCache(3))
		o.converge()
		o.each(func(n *node) { n.file = o.newest() })
	}
	present := o.nodes
	if len(present) > 1 && o.random.IntN(3) == 0 { // one node misses an earlier change of key
		present = o.others(o.nodes[o.random.IntN(len(o.nodes))])
		o.newKey("missed")
		for _, n := range present {
			n.start()
		}
		o.run(20)
		o.overruleForLongest(present)
	}
	o.confirmMore(o.leaderAmong(present))
	return saved
}

// damageTheStore is a slip after which a node sets its store aside.
func damageTheStore(n *node, _ []byte) {
	names, err := n.fs.List("/ledger/store")
	n.must(err)
	for _, name := range names {
		if strings.HasPrefix(name, "MANIFEST") {
			n.rewrite(name, func(data []byte) []byte { return data[:len(data)/8] })
		}
	}
	n.start()
	n.crash()
}

func (o *operator) slip(saved []byte) {
	o.newKey("new")
	o.forgotten = map[*node]*vfs.MemFS{}
	all := append(slices.Clone(slips), damageTheStore)
	for _, n := range o.nodes {
		if slip := o.random.IntN(len(all) + 2); slip == 0 || slip < len(all) && n != o.whole {
			all[slip](n, saved)
		}
		if o.random.IntN(5) == 0 {
			o.forgotten[n] = n.image()
			n.crashTo(vfs.NewCrashableMem())
		}
	}
}

// startInAnyOrder may overrule the wait too soon. Users go on as soon as there is a leader on the right directories.
func (o *operator) startInAnyOrder() {
	for range 2 {
		for _, i := range o.random.Perm(len(o.nodes)) {
			if n := o.nodes[i]; n.replica == nil {
				n.start()
			} else if own := o.forgotten[n]; own != nil {
				delete(o.forgotten, n)
				n.restartOn(own)
			}
			if o.run(o.random.IntN(40)); o.random.IntN(8) == 0 {
				o.overruleInHaste()
			}
			if len(o.forgotten) == 0 && o.whole.leads() {
				o.confirmMore(o.whole)
			}
		}
	}
}

// overruleInHaste gives up what the ledger that it names lacks, but only if the whole one is out of reach.
func (o *operator) overruleInHaste() {
	running := slices.DeleteFunc(slices.Clone(o.nodes), func(n *node) bool { return n.replica == nil })
	keeper := o.overruleForLongest(running)
	if keeper == nil {
		return
	}
	if o.whole.replica == nil || o.forgotten[o.whole] != nil {
		o.kept = slices.DeleteFunc(o.kept, func(name string) bool { return !keeper.keeps(name) })
		maps.DeleteFunc(o.confirmed, func(number int, index uint64) bool { return keeper.indexOf(number) != index })
	}
	clear(o.forgotten) // they stay where they are
	o.confirmMore(o.leaderAmong(running))
}

// followTheManual empties the schedulers that are said to hold something else, and overrules any wait.
func (o *operator) followTheManual() {
	for range 3 {
		o.run(120)
		says := func(n *node, text string) bool { return strings.Contains(n.replica.Problems()[n.name], text) }
		for _, n := range o.others(o.whole) {
			if (says(n, "backup") || says(n, "is not that of") || says(o.whole, "is not that of")) && len(n.lacks()) > 0 {
				n.restartOn(vfs.NewCrashableMem())
			}
		}
		o.run(220)
		o.overruleForLongest(o.nodes)
	}
}
