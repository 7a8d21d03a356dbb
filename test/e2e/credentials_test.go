package e2e_test

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/enrol"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/version"
	"github.com/quarrylabs/quarry/internal/wire"
	"github.com/quarrylabs/quarry/test/harness"
)

func tokenFor(t *testing.T, admin *harness.Workspace, name, role string, flags ...string) string {
	t.Helper()
	return admin.Quarry(append([]string{"cluster", "token", name, "--role", role}, flags...)...).Expect(t, 0).Stdout
}

// joinAs returns the file that a newcomer writes on a machine of its own.
func joinAs(t *testing.T, admin *harness.Workspace, name, role string, flags ...string) string {
	t.Helper()
	machine := harness.NewWorkspace(t)
	result := machine.Quarry(append([]string{"join", tokenFor(t, admin, name, role)}, flags...)...).Expect(t, 0)
	return machine.Path(strings.TrimSpace(result.Stdout))
}

func unusedAddress(t *testing.T) string {
	t.Helper()
	reservation, err := cluster.Reserve("")
	harness.Check(t, err)
	t.Cleanup(reservation.Release)
	return reservation.Address()
}

func awaitSynced(t *testing.T, w *harness.Workspace, name string) {
	t.Helper()
	harness.Await(t, name+" to be synced", func() bool { node := w.Status().Node(name); return node.Up && node.Synced })
}

func credentialIn(t *testing.T, path string) trust.Credential {
	t.Helper()
	config, err := cluster.ReadFile[cluster.NodeConfig](path) // a client's file has some of a node's fields
	harness.Check(t, err)
	return config.Credential
}

func TestBuilderAndUserJoinWithTokens(t *testing.T) {
	_, admin := onOwn(t, small()...)
	admin.Start("node", joinAs(t, admin, "arm-1", "builder", "--platform=arm", "--slots=3"))
	ada := admin.With(joinAs(t, admin, "Ada L", "user"))
	onArm := shell("echo hi >out", nil)
	onArm.Platform = "arm"
	file := ada.WriteRecipe("build.json", only(onArm))
	equal(t, "the builder", ada.Steps(ada.Build(file).ID)[0].Builder, "arm-1")
	equal(t, "its slots", ada.Status().Node("arm-1").Slots, 3)
	ada.Quarry("cluster", "token", "eve").Expect(t, 77)
	ada.Quarry("cluster", "revoke", "arm-1").Expect(t, 77)
	ada.Quarry("cluster", "revoked").Expect(t, 77)
}

func TestAGroupsTokenAdmitsManyBuildersAndIsRevokedWithThem(t *testing.T) {
	_, admin := onOwn(t, small()...)
	admin.Quarry("cluster", "token", "*").Expect(t, 2, "cannot name a group")
	admin.Quarry("cluster", "token", "spot-*", "--role=cache").Expect(t, 2, "cannot name a node")
	token, w := tokenFor(t, admin, "spot-*", "builder", "--expires=8760h"), harness.NewWorkspace(t)
	w.Quarry("join", token, "--name=builder-1").Expect(t, 2, `start with "spot-"`)
	parsed, err := enrol.ParseToken(token)
	harness.Check(t, err)
	if _, err := client.Join(t.Context(), parsed, cluster.Member{Name: "builder-1"}); err == nil {
		t.Fatal("the scheduler admitted a name outside the group")
	}
	var names []string
	for _, flag := range []string{"--name=spot-a", "--name=", "--name="} {
		file := strings.TrimSpace(w.Quarry("join", token, flag, "--platform=spot", "--slots=1").Expect(t, 0).Stdout)
		admin.Start("node", w.Path(file))
		names = append(names, strings.TrimSuffix(file, ".json"))
	}
	for _, name := range names {
		awaitSynced(t, admin, name)
	}
	onSpot := shell("echo hi >out", nil)
	onSpot.Platform = "spot"
	admin.Build(admin.WriteRecipe("build.json", only(onSpot)))

	admin.Quarry("cluster", "revoke", "spot-a").Expect(t, 0)
	harness.Await(t, "spot-a to be shut out", func() bool { return !admin.Status().Node("spot-a").Up })
	equal(t, "whether another of the group is up", admin.Status().Node(names[1]).Up, true)
	w.Quarry("join", token, "--name=spot-a", "-o", "again.json").Expect(t, 77, "revoked")

	admin.Quarry("cluster", "revoke", "spot-*").Expect(t, 0)
	for _, name := range names {
		harness.Await(t, name+" to be shut out", func() bool { return !admin.Status().Node(name).Up })
	}
	w.Quarry("join", token).Expect(t, 77, "revoked")
	w.Quarry("join", tokenFor(t, admin, "spot-*", "builder")).Expect(t, 0)
}

func TestTokenWorksOnceForOnePurposeUntilItExpires(t *testing.T) {
	c, admin := onOwn(t, small()...)
	brief, token, w := tokenFor(t, admin, "late", "user", "--expires=1s"), tokenFor(t, admin, "b", "builder"), harness.NewWorkspace(t)

	parsed, err := enrol.ParseToken(token)
	harness.Check(t, err)
	for _, service := range services {
		conn, err := rpc.Dial(parsed.Credential, definitionOf(t, c).Of(service.server)[0], service.server)
		harness.Check(t, err)
		for _, method := range methodsOf(service.ServiceDesc) {
			if method != wire.Scheduler_WatchLeader_FullMethodName {
				equal(t, "a token calling "+method, status.Code(callEmpty(t.Context(), conn, method)), codes.PermissionDenied)
			}
		}
		harness.Check(t, conn.Close())
	}

	// None of these spends the token.
	w.Quarry("join", token[:len(token)/2]).Expect(t, 2, "cut short")
	w.Quarry("join", token, "--address=localhost:1").Expect(t, 2, "--address")
	w.Quarry("join", token, "-o", w.Write("taken.json", "mine")).Expect(t, 2, "already exists")
	w.Quarry("join", token[:70]+"\r\n"+token[70:]).Expect(t, 0)
	w.Quarry("join", token, "-o", "again.json").Expect(t, 77, "has been used")

	withdrawn := tokenFor(t, admin, "eve", "admin")
	admin.Quarry("cluster", "revoke", "eve").Expect(t, 0)
	w.Quarry("join", withdrawn).Expect(t, 77, "revoked")

	parsed, err = enrol.ParseToken(brief)
	harness.Check(t, err)
	harness.Await(t, "the token to expire", func() bool { return time.Now().After(parsed.Credential.Validity().Expires) })
	w.Quarry("join", brief).Expect(t, 77, `the token for user "late" expired at`)
}

func TestSchedulerAndCacheJoinWithTokens(t *testing.T) {
	_, admin := onOwn(t, "--builders=1")
	file := admin.WriteRecipe("build.json", only(shell(random, nil)))
	before := admin.Build(file)

	address := unusedAddress(t)
	admin.Quarry("join", tokenFor(t, admin, "cache-4", "cache")).Expect(t, 2, "--address")
	admin.Start("node", joinAs(t, admin, "cache-4", "cache", "--address", address))
	admin.Quarry("cluster", "add-cache", "--joined", "cache-4", address).Expect(t, 0)
	awaitSynced(t, admin, "cache-4")

	admin.Start("node", joinAs(t, admin, "scheduler-4", "scheduler", "--address", unusedAddress(t)))
	awaitSynced(t, admin, "scheduler-4")
	sameOutputs(t, admin.Build(file).Outputs, before.Outputs)
}

func TestRevocationReachesEveryNodeAndOutlastsRestarts(t *testing.T) {
	c, admin := onOwn(t, "--builders=2")
	ada := admin.With(joinAs(t, admin, "ada", "user"))
	gate := harness.NewGate(t)
	id := ada.Detach(ada.WriteRecipe("build.json", only(shell(gate.Then("echo done >out"), nil))))
	builder := c.BuilderOf(t, gate.AwaitArrival())
	waiter := ada.Start("wait", id)

	// Each of these connections is open before the revocation.
	calls, definition := map[string]func() error{}, definitionOf(t, c)
	for role, method := range map[trust.Role]string{trust.RoleScheduler: wire.Scheduler_Status_FullMethodName, trust.RoleCache: wire.Cache_Write_FullMethodName} {
		for _, member := range definition.Of(role) {
			conn, err := rpc.Dial(credentialIn(t, ada.Config), member, role)
			harness.Check(t, err)
			defer conn.Close()
			calls[member.Name] = func() error { return callEmpty(t.Context(), conn, method) }
			harness.Check(t, calls[member.Name]())
		}
	}
	admin.Quarry("cluster", "revoke", "ada").Expect(t, 0)
	for name, call := range calls {
		harness.Await(t, name+" to refuse", func() bool { return status.Code(call()) == codes.PermissionDenied })
	}
	waiter.Wait().Expect(t, 77, `user "ada" has been revoked`)
	ada.Quarry("renew").Expect(t, 77, "revoked")

	admin.Quarry("cluster", "revoke", builder.Name).Expect(t, 0)
	harness.Await(t, "status to say why", func() bool { return strings.Contains(admin.Status().Node(builder.Name).Problem, "revoked") })
	harness.Await(t, "its log to say why", func() bool { return strings.Contains(admin.Shell("cat '"+builder.Log+"'"), "has been revoked") })
	builder.Kill(t)
	finisher := admin.Start("wait", id)
	harness.Await(t, "the build to end elsewhere", func() bool {
		for _, pid := range gate.Waiting() {
			_ = harness.Release(pid) // the killed builder's step may just have died
		}
		return finisher.Exited()
	})
	finisher.Wait().Expect(t, 0)

	admin.Quarry("cluster", "revoke", "cache-1").Expect(t, 2, "remove it first")
	admin.Quarry("cluster", "revoke", credentialIn(t, admin.Config).Identity().Name).Expect(t, 2, "your own name")

	// A node that starts alone has nobody to tell it.
	c.Process().Terminate().Expect(t, 0)
	for _, node := range []*harness.Node{c.Role("cache")[0], c.Role("scheduler")[0]} {
		process := node.Restart(t)
		var code codes.Code
		harness.Await(t, node.Name+" to answer", func() bool { code = status.Code(calls[node.Name]()); return code != codes.Unavailable })
		equal(t, node.Name+"'s answer", code, codes.PermissionDenied)
		process.Terminate()
	}

	c.Resume(t) // which gives the revoked builder a new credential
	admin.With(joinAs(t, admin, "ada", "user")).Wait(id)
	ada.Quarry("status").Expect(t, 77, "revoked")
	contains(t, "the list", admin.Quarry("cluster", "revoked", "--json").Expect(t, 0).Stdout, `{"name":"ada","times":1}`)
}

func TestCredentialsAreRenewedWhileBuildsRun(t *testing.T) {
	t.Parallel()
	w := harness.NewWorkspace(t)
	addresses := func() string { return unusedAddress(t) + "," + unusedAddress(t) + "," + unusedAddress(t) }
	harness.Program(t) // before the credentials start to age
	w.Quarry("cluster", "init", "--dir=farm", "--builders=0", "--lifetime=30s", "--schedulers", addresses(), "--caches", addresses()).Expect(t, 0)
	w.Quarry("cluster", "add-builder", "--dir=farm", "builder-1", "--slots=2").Expect(t, 0)
	// Its stop would otherwise wait for the held step, while the idle admin's credential runs out.
	setField(t, w, "farm/config/builder-1.json", "term_grace", "0s")
	w.Quarry("cluster", "add-user", "--dir=farm", "absent").Expect(t, 0)
	nodes := map[string]*harness.Process{}
	startAll := func() {
		for file := range strings.FieldsSeq(w.Shell("ls farm/config/*.json")) {
			nodes[file] = w.Start("node", file)
		}
	}
	startAll()
	admin, absent := w.With(w.Path("farm/client.json")), w.With(w.Path("farm/users/absent.json"))
	firstExpiry := credentialIn(t, absent.Config).Validity().Expires // the last to be issued
	harness.Await(t, "a scheduler to have started", func() bool { return admin.Quarry("status").Code != 69 })
	harness.Await(t, "the builder", func() bool { return admin.Status().Node("builder-1").Synced })
	// This command has a file to itself, and outlives the credential that it starts with.
	gate, patient := harness.NewGate(t), w.With(joinAs(t, admin, "patient", "user"))
	patientExpiry := credentialIn(t, patient.Config).Validity().Expires
	waiting := patient.Start("build", "-o", "result", patient.WriteRecipe("slow.json", only(shell(gate.Then("echo done >out"), nil))))
	gate.AwaitArrival()
	builds := 0
	build := func() {
		builds++
		admin.Build(admin.WriteRecipe("build.json", only(shell(fmt.Sprintf("echo %d >out", builds), nil))))
	}
	harness.Await(t, "the first credentials to expire", func() bool { build(); return time.Since(patientExpiry) > time.Second })
	absent.Quarry("status").Expect(t, 77, `user "absent" expired at`, "quarry cluster token")
	absent.Quarry("join", tokenFor(t, admin, "absent", "user"), "--replace", "-o", absent.Config).Expect(t, 0)
	before := credentialIn(t, absent.Config)
	absent.Quarry("renew").Expect(t, 0)
	equal(t, "the key is the same", credentialIn(t, absent.Config).Key == before.Key, false)

	for file, node := range nodes {
		node.Terminate().Expect(t, 0, "renewed the credential")
		equal(t, file+" outlasts the first credentials", credentialIn(t, w.Path(file)).Validity().Expires.After(firstExpiry), true)
	}
	startAll()
	build()
	harness.Await(t, "the first build to end", func() bool {
		for _, pid := range gate.Waiting() {
			_ = harness.Release(pid) // it may just have ended
		}
		return waiting.Exited()
	})
	waiting.Wait().Expect(t, 0)
	equal(t, "its output", w.Read("result/out"), "done\n")
}

func TestAnotherProtocolIsRefusedByName(t *testing.T) {
	c, w := onOwn(t, small()...)
	definition, own := definitionOf(t, c), fmt.Sprintf("(protocol %d)", version.Protocol)
	scheduler := trust.Identity{Name: definition.Schedulers[0].Name, Role: trust.RoleScheduler}
	config, err := credentialOf(t, definition, trust.RoleBuilder).ClientTLS(scheduler)
	harness.Check(t, err)
	later := version.Version{Program: "v9.0.0", Protocol: version.Protocol + 2}
	for agent, theirs := range map[string]version.Version{"": version.Unstated, later.UserAgent(): later} {
		conn, err := grpc.NewClient("passthrough:///"+definition.Schedulers[0].Address,
			grpc.WithTransportCredentials(credentials.NewTLS(config)), grpc.WithUserAgent(agent), grpc.WithNoProxy())
		harness.Check(t, err)
		defer conn.Close()
		var problem string
		harness.Await(t, "status to show the refusal", func() bool {
			err = callEmpty(t.Context(), conn, wire.Dispatch_Work_FullMethodName)
			problem = w.Status().Node("guest").Problem
			return problem != ""
		})
		equal(t, "the code", status.Code(err), codes.PermissionDenied)
		for _, text := range []string{err.Error(), problem} {
			contains(t, "the reason", text, theirs.String())
			contains(t, "the reason", text, own)
		}
	}
	contains(t, "the scheduler's log", w.Shell("cat '"+c.Role("scheduler")[0].Log+"'"), "incompatible versions")

	// A server that checks nothing is refused too.
	cache := c.Role("cache")[0]
	cache.Kill(t)
	config, err = credentialIn(t, cache.Argv[len(cache.Argv)-1]).ServerTLS()
	harness.Check(t, err)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", cache.Listen[0])
	harness.Check(t, err)
	old := grpc.NewServer(grpc.Creds(credentials.NewTLS(config)))
	go func() { _ = old.Serve(listener) }() // It fails only once it is stopped.
	defer old.Stop()
	harness.Await(t, "status to show the cache's version", func() bool {
		return strings.Contains(w.Status().Node(cache.Name).Problem, version.Unstated.String())
	})
}

func TestAReplacedCredentialKeepsTheFilesAddresses(t *testing.T) {
	_, admin := onOwn(t, small()...)
	for _, role := range []string{"user", "builder"} {
		file, detour := joinAs(t, admin, "a-"+role, role), unusedAddress(t)
		harness.Check(t, cluster.EditFile(file, func(fields *map[string]any) error {
			(*fields)["caches"].([]any)[0].(map[string]any)["address"] = detour
			return nil
		}))
		admin.Quarry("join", tokenFor(t, admin, "a-"+role, role), "--replace", "-o", file).Expect(t, 0, "keeps "+detour)
		admin.Quarry("join", tokenFor(t, admin, "a-"+role, role), "--replace", "-o", file, "--json").Expect(t, 0, "keeps "+detour, "edit the file")
		config, err := cluster.ReadFile[cluster.NodeConfig](file)
		harness.Check(t, err)
		equal(t, "the address", config.Caches[0].Address, detour)
	}
}

func TestANewSchedulerTakesTheClustersSettings(t *testing.T) {
	farm, w := onOwn(t, small("--audit-share=0.25")...)
	harness.Check(t, cluster.EditFile(cluster.NodeFile(farm.Dir, "scheduler-1"), func(config *cluster.NodeConfig) error {
		config.MaxBuilds = 77
		return nil
	}))
	addScheduler(t, farm, w, "scheduler-2")
	config, err := cluster.ReadFile[cluster.NodeConfig](cluster.NodeFile(farm.Dir, "scheduler-2"))
	harness.Check(t, err)
	equal(t, "audit_share", config.AuditShare, 0.25)
	equal(t, "max_builds", config.MaxBuilds, 77)
}
