package e2e_test

import (
	"os"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

// A pair is one scheduler and one cache node, which keep their addresses from one cluster to the next.
type pair struct {
	*harness.Workspace
	t         *testing.T
	addresses []string
	nodes     []*harness.Process
}

func newPair(t *testing.T) *pair {
	addresses := []string{"--schedulers", freeAddresses(t, 1), "--caches", freeAddresses(t, 1)}
	return &pair{Workspace: harness.NewWorkspace(t), t: t, addresses: addresses}
}

func (p *pair) init(dir string, members ...string) {
	p.Quarry(append([]string{"cluster", "init", "--builders=0", "--dir", dir}, members...)...).Expect(p.t, 0)
}

func (p *pair) start(dir, ledger, cache string) (admin *harness.Workspace) {
	p.nodes = []*harness.Process{
		p.Start("node", dir+"/config/scheduler-1.json", "--dir", p.Path(ledger)),
		p.Start("node", dir+"/config/cache-1.json", "--dir", p.Path(cache)),
	}
	return p.With(p.Path(dir + "/client.json"))
}

func (p *pair) stop() {
	for _, node := range p.nodes {
		node.Terminate()
	}
}

func TestANewKeyFoundsNoEmptyLedger(t *testing.T) {
	takeTurn(t)
	p := newPair(t)
	p.init("old", p.addresses...)
	admin := p.start("old", "ledger", "cache")
	admin.Quarry("pin", "tool", put(t, admin, p.Write("file", "text"))).Expect(t, 0)
	p.stop()
	p.init("new", "--members=old/client.json")
	admin = p.start("new", "forgotten", "cache")
	harness.Await(t, "the scheduler's word", func() bool {
		answer := admin.Quarry("status")
		return answer.Code == 0 || strings.Contains(answer.Stdout+answer.Stderr, "waits for")
	})
	admin.Quarry("status")
	if _, err := os.Stat(p.Path("new/permit.json")); err != nil {
		t.Fatal("the permit was spent on an empty disk")
	}
	p.stop()
	equal(t, "the pins", len(p.start("new", "ledger", "cache").Pins()), 1)
}

func TestAnOldDirectoryThatMissedARestoreKeepsPinnedContent(t *testing.T) {
	// Without its note of ledgers, nothing tells the directory that another may still need it.
	p, outlast, pinned := restoreBesideAnOldDirectory(t)
	p.Shell("rm copy/witness/ledgers.json")
	admin := p.start("new", "restored", "copy")
	outlast(admin, "second")
	admin.Quarry("cat", pinned).Expect(t, 0)
}

func TestARestoredClusterCollectsItsOriginalsDirectoryOnlyOnceItIsGivenThat(t *testing.T) {
	p, outlast, pinned := restoreBesideAnOldDirectory(t)
	admin := p.start("new", "restored", "copy")
	harness.Await(t, "the node to say that it deletes nothing", func() bool {
		return strings.Contains(admin.Quarry("status").Stdout, "'quarry cluster restore' on its directory")
	})
	admin.Quarry("cat", pinned).Expect(t, 0)
	p.stop()
	p.Quarry("cluster", "restore", "backup", "new/config/cache-1.json", "--data", "copy").Expect(t, 0)
	outlast(p.start("new", "restored", "copy"), "second")
	admin.Quarry("cat", pinned).Expect(t, 0)
}

// restoreBesideAnOldDirectory restores the scheduler of the cluster "new" into "restored". It leaves the cache directory
// "copy" of the old cluster, in which the stamp of a pinned file is behind the horizon.
func restoreBesideAnOldDirectory(t *testing.T) (_ *pair, outlast func(*harness.Workspace, string), pinnedDigest string) {
	takeTurn(t)
	p := newPair(t)
	begin := func(dir string) {
		p.init(dir, p.addresses...)
		p.Shell(`sed -i '1s/{/{"retention": "5s",/' ` + dir + "/config/scheduler-1.json")
	}
	store := func(admin *harness.Workspace, text string) struct{ Digest, Reference string } {
		return harness.Decode[struct{ Digest, Reference string }](t, admin.JSON(0, "put", p.Write("file", text)))
	}
	outlast = func(admin *harness.Workspace, text string) {
		loose := store(admin, text)
		harness.Await(t, "a collection", func() bool { return admin.Quarry("cat", loose.Digest).Code == 1 })
	}
	begin("old")
	admin := p.start("old", "ledger", "cache")
	pinned := store(admin, "pinned")
	admin.Quarry("pin", "tool", pinned.Reference).Expect(t, 0)
	p.stop()
	p.Shell("cp -a cache copy")
	outlast(p.start("old", "ledger", "cache"), "first")
	admin.Quarry("cluster", "backup", "backup").Expect(t, 0)
	p.stop()

	begin("new")
	p.Quarry("cluster", "restore", "backup", "new/config/scheduler-1.json", "--data", "restored").Expect(t, 0)
	return p, outlast, pinned.Digest
}

func TestANewKeyTakesOverARestoredLedger(t *testing.T) {
	takeTurn(t)
	p := newPair(t)
	p.init("old", p.addresses...)
	admin := p.start("old", "ledger", "cache")
	admin.Quarry("pin", "tool", put(t, admin, p.Write("file", "text"))).Expect(t, 0)
	admin.Quarry("cluster", "backup", "backup").Expect(t, 0)
	p.stop()
	p.init("new", "--members=old/client.json")
	p.Quarry("cluster", "restore", "backup", "new/config/scheduler-1.json", "--data", "restored").Expect(t, 0)
	equal(t, "the pins", len(p.start("new", "restored", "cache").Pins()), 1)
}
