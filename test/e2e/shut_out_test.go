package e2e_test

import (
	"net/http"
	"strings"
	"syscall"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/wire"
	"github.com/quarrylabs/quarry/test/harness"
)

func TestAGroupsTokenTakesNoNameFromABuilderOutsideIt(t *testing.T) {
	_, admin := onOwn(t, small("--builders=0")...)
	token, w := tokenFor(t, admin, "spot-*", "builder"), harness.NewWorkspace(t)
	w.Quarry("join", token, "--name=spot-big", "--slots=1", "-o", "early.json").Expect(t, 0)
	admin.Start("node", joinAs(t, admin, "spot-big", "builder", "--slots=3"))
	awaitSynced(t, admin, "spot-big")
	w.Quarry("join", token, "--name=spot-big").Expect(t, 77, "outside the group")
	impostor := admin.Start("node", w.Path("early.json"))
	harness.Await(t, "a refusal", func() bool { return strings.Contains(impostor.Stderr(), "outside the group") })
	equal(t, "its slots", admin.Status().Node("spot-big").Slots, 3)
}

func TestARemovedMembersCredentialStopsWorking(t *testing.T) {
	c, admin := onOwn(t, "--schedulers=1", "--caches=4", "--builders=0")
	argv := c.Role("cache")[3].Argv
	conn, err := rpc.Dial(credentialIn(t, argv[len(argv)-1]), definitionOf(t, c).Schedulers[0], trust.RoleScheduler)
	harness.Check(t, err)
	defer conn.Close()
	renew := func() codes.Code {
		return status.Code(callEmpty(t.Context(), conn, wire.Credentials_Renew_FullMethodName))
	}
	equal(t, "an empty renewal", renew(), codes.InvalidArgument)
	equal(t, "remove", change(t, admin, "remove", "cache-4"), "removed")
	equal(t, "a renewal after the removal", renew(), codes.PermissionDenied)
}

func TestARevokedCacheNodeBecomesNoMember(t *testing.T) {
	_, admin := onOwn(t, small("--builders=0")...)
	address := unusedAddress(t)
	file := joinAs(t, admin, "cache-2", "cache", "--address", address)
	admin.Quarry("cluster", "revoke", "cache-2").Expect(t, 0)
	admin.Start("node", file)
	adding := admin.Start("cluster", "add-cache", "--joined", "cache-2", address)
	harness.Await(t, "a refusal", func() bool {
		if strings.Contains(admin.Quarry("cluster", "members").Stdout, "cache-2") {
			t.Fatal("it is a member")
		}
		return adding.Exited()
	})
	adding.Wait().Expect(t, 2, "revoked")
}

func TestRevokeSaysThatItKnowsOfNoSuchName(t *testing.T) {
	_, admin := onOwn(t, small()...)
	tokenFor(t, admin, "ada", "user")
	admin.Quarry("cluster", "revoke", "adda").Expect(t, 0, "check the spelling")
	for _, name := range []string{"ada", "builder-1"} {
		equal(t, "the note on "+name, admin.Quarry("cluster", "revoke", name).Expect(t, 0).Stderr, "")
	}
}

func TestOnlyAGatewayThatHasStoppedIsRemoved(t *testing.T) {
	c, admin := onOwn(t, small("--builders=0", "--gateways=1")...)
	gateway := c.Role("gateway")[0]
	admin.Quarry("cluster", "drain", gateway.Name).Expect(t, 2, "is a gateway")
	admin.Quarry("cluster", "remove", gateway.Name).Expect(t, 2, "is a gateway")
	gateway.Kill(t)
	c.AwaitDown(t, gateway)
	awaitAnswer(t, c.Leader(t), "/metrics", http.StatusOK, `quarry_nodes{kind="gateway",state="down"} 1`)
	equal(t, "remove", change(t, admin, "remove", gateway.Name), "removed")
	equal(t, "a second remove", change(t, admin, "remove", gateway.Name), "absent")
}

func TestAStoppedDrainedNodeRaisesNoAlertAndIsNotUndrained(t *testing.T) {
	c, admin := onOwn(t, "--schedulers=1", "--caches=4", "--builders=0")
	node := c.Role("cache")[3]
	equal(t, "drain", change(t, admin, "drain", node.Name), "drained")
	node.Kill(t)
	c.AwaitDown(t, node)
	admin.Quarry("cluster", "undrain", node.Name).Expect(t, 2, "is down")
	awaitAnswer(t, c.Leader(t), "/metrics", http.StatusOK,
		`quarry_nodes{kind="cache",state="down"} 0`, `quarry_nodes{kind="cache",state="synced"} 3`)
}

func TestNoZoneChangesWhileOneIsDown(t *testing.T) {
	c, admin := onOwn(t, "--schedulers=1", "--caches=3", "--builders=0", "--zones=3")
	node := c.Role("cache")[2]
	node.Kill(t)
	c.AwaitDown(t, node)
	admin.Quarry("cluster", "set-zone", "--dir", c.Dir, "elsewhere", node.Name).Expect(t, 2, "is down")
}

func TestTheLastBuilderIsNotDrainedBeforeItMeetsANewLeader(t *testing.T) {
	c, admin := onOwn(t, small()...)
	scheduler, builder := c.Role("scheduler")[0], c.Role("builder")[0]
	admin.Build(admin.WriteRecipe("build.json", only(shell(random, nil)))) // so the ledger has the builder as up
	scheduler.Kill(t)
	builder.Signal(t, syscall.SIGSTOP)
	scheduler.Restart(t)
	drain := admin.Start("cluster", "drain", builder.Name)
	harness.Await(t, "the drain to wait", func() bool { return strings.Contains(drain.Stderr(), "tell the new leader") })
	builder.Signal(t, syscall.SIGCONT)
	drain.Wait().Expect(t, 2, "last working builder")
}

func TestAUsedTokenStaysUsedAfterAllLedgersAreLost(t *testing.T) {
	c, admin := onOwn(t, small("--builders=0")...)
	token, w, scheduler := tokenFor(t, admin, "ada", "user"), harness.NewWorkspace(t), c.Role("scheduler")[0]
	w.Quarry("join", token).Expect(t, 0)
	reusable := tokenFor(t, admin, "spot-*", "builder")
	scheduler.Kill(t)
	scheduler.Wipe(t)
	scheduler.Restart(t)
	awaitProblem(t, admin, scheduler, "quarry cluster overrule")
	admin.Quarry("cluster", "overrule", "--force").Expect(t, 0)
	w.Quarry("join", token, "-o", "again.json").Expect(t, 77, "from before an overrule")
	w.Quarry("join", reusable).Expect(t, 0)
	joinAs(t, admin, "bob", "user")
}
