package e2e_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	cachenode "github.com/quarrylabs/quarry/internal/cache/node"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/wire"
	"github.com/quarrylabs/quarry/test/harness"
)

func definitionOf(t *testing.T, c *harness.Cluster) *cluster.Definition {
	t.Helper()
	definition, err := cluster.LoadDefinition(filepath.Join(c.Dir, "authority.json"))
	harness.Check(t, err)
	return definition
}

func credentialOf(t *testing.T, definition *cluster.Definition, role trust.Role) trust.Credential {
	t.Helper()
	credential, err := definition.Authority.Issue(trust.Identity{Name: "guest", Role: role})
	harness.Check(t, err)
	return credential
}

// dialAs connects, under a new credential of one role, to the first node of another.
func dialAs(t *testing.T, c *harness.Cluster, caller, server trust.Role) *grpc.ClientConn {
	t.Helper()
	definition := definitionOf(t, c)
	conn, err := rpc.Dial(credentialOf(t, definition, caller), definition.Of(server)[0], server)
	harness.Check(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

// callEmpty sends one empty message to a method of any kind.
func callEmpty(ctx context.Context, conn *grpc.ClientConn, method string) error {
	stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
	if err != nil {
		return err
	}
	_, _ = stream.SendMsg(&emptypb.Empty{}), stream.CloseSend() // RecvMsg has the reason
	return stream.RecvMsg(&emptypb.Empty{})
}

func methodsOf(service grpc.ServiceDesc) (methods []string) {
	for _, method := range service.Methods {
		methods = append(methods, "/"+service.ServiceName+"/"+method.MethodName)
	}
	for _, stream := range service.Streams {
		methods = append(methods, "/"+service.ServiceName+"/"+stream.StreamName)
	}
	return methods
}

var everyRole = []trust.Role{trust.RoleUser, trust.RoleAdmin, trust.RoleBuilder, trust.RoleScheduler, trust.RoleCache}

var services = []struct {
	grpc.ServiceDesc
	server  trust.Role
	callers []trust.Role
}{
	{wire.Scheduler_ServiceDesc, trust.RoleScheduler, []trust.Role{trust.RoleUser, trust.RoleAdmin}},
	{wire.Overview_ServiceDesc, trust.RoleScheduler, []trust.Role{trust.RoleUser, trust.RoleAdmin}},
	{wire.Remedies_ServiceDesc, trust.RoleScheduler, []trust.Role{trust.RoleAdmin}},
	{wire.Insight_ServiceDesc, trust.RoleScheduler, []trust.Role{trust.RoleUser, trust.RoleAdmin}},
	{wire.Dispatch_ServiceDesc, trust.RoleScheduler, []trust.Role{trust.RoleBuilder}},
	{wire.Ledger_ServiceDesc, trust.RoleScheduler, []trust.Role{trust.RoleScheduler}},
	{wire.Witness_ServiceDesc, trust.RoleCache, []trust.Role{trust.RoleScheduler}},
	{wire.CacheKeeper_ServiceDesc, trust.RoleCache, []trust.Role{trust.RoleScheduler}},
	{wire.CachePeer_ServiceDesc, trust.RoleCache, []trust.Role{trust.RoleCache}},
	{wire.Cache_ServiceDesc, trust.RoleCache, everyRole},
}

func TestEachRoleIsDeniedWhatIsNotItsOwn(t *testing.T) {
	onShared(t)
	for _, service := range services {
		for _, caller := range everyRole {
			if slices.Contains(service.callers, caller) {
				continue
			}
			conn := dialAs(t, harness.Shared(t), caller, service.server)
			for _, method := range methodsOf(service.ServiceDesc) {
				if caller != trust.RoleBuilder && caller != trust.RoleCache || method != wire.Scheduler_WatchLeader_FullMethodName {
					equal(t, fmt.Sprint(caller, " calling ", method), status.Code(callEmpty(t.Context(), conn, method)), codes.PermissionDenied)
				}
			}
		}
	}
}

func TestOnlyAdminsManageCredentials(t *testing.T) {
	onShared(t)
	for _, caller := range everyRole {
		conn := dialAs(t, harness.Shared(t), caller, trust.RoleScheduler)
		denied := []string{wire.Credentials_Join_FullMethodName}
		if caller != trust.RoleAdmin {
			denied = append(denied, wire.Credentials_Invite_FullMethodName, wire.Credentials_Revoke_FullMethodName)
		}
		if caller != trust.RoleAdmin && caller != trust.RoleCache {
			denied = append(denied, wire.Credentials_WatchRevocations_FullMethodName)
		}
		for _, method := range denied {
			equal(t, fmt.Sprint(caller, " calling ", method), status.Code(callEmpty(t.Context(), conn, method)), codes.PermissionDenied)
		}
	}
}

func TestNothingAnswersWithoutACredential(t *testing.T) {
	onShared(t)
	definition := definitionOf(t, harness.Shared(t))
	for _, service := range services {
		member := definition.Of(service.server)[0]
		own, err := credentialOf(t, definition, trust.RoleUser).ClientTLS(trust.Identity{Name: member.Name, Role: service.server})
		harness.Check(t, err)
		anonymous := credentials.NewTLS(&tls.Config{RootCAs: own.RootCAs, ServerName: own.ServerName, MinVersion: tls.VersionTLS13})
		for _, transport := range []credentials.TransportCredentials{insecure.NewCredentials(), anonymous} {
			conn, err := grpc.NewClient("passthrough:///"+member.Address, grpc.WithTransportCredentials(transport), grpc.WithNoProxy())
			harness.Check(t, err)
			for _, method := range methodsOf(service.ServiceDesc) {
				equal(t, method, status.Code(callEmpty(t.Context(), conn, method)), codes.Unavailable)
			}
			harness.Check(t, conn.Close())
		}
	}
}

func TestBuilderCannotReportAStepThatItWasNotLeased(t *testing.T) {
	c, w := onOwn(t, small()...)
	id := content.Sum([]byte("a step"))
	state := &wire.BuilderState{Platform: "other", Image: id[:], Slots: 1}
	dispatch := wire.NewDispatchClient(dialAs(t, c, trust.RoleBuilder, trust.RoleScheduler))
	seats, err := dispatch.Seat(t.Context(), &wire.SeatRequest{State: state})
	harness.Check(t, err)
	seat, err := seats.Recv()
	harness.Check(t, err)
	stream, err := dispatch.Work(metadata.AppendToOutgoingContext(t.Context(), wire.EpochKey, seat.GetEpoch()))
	harness.Check(t, err)
	report := &wire.Report{
		Lease:   &wire.Lease{Name: &wire.LeaseName{Term: 1, Serial: 1}, Id: id[:], Token: id[:]},
		Outcome: &wire.Report_Success{Success: &wire.Success{}},
	}
	harness.Check(t, wire.SendInPieces(stream, &wire.BuilderMessage{State: state, Reports: []*wire.Report{report}}))
	for {
		message := &wire.LeaderMessage{}
		harness.Check(t, wire.ReceivePieces(stream, message, func() {}))
		if acknowledgements := message.GetAcknowledgements(); len(acknowledgements) > 0 {
			equal(t, "the report reached the ledger", acknowledgements[0].GetStale(), false)
			break
		}
	}
	equal(t, "the trace", w.JSON(0, "trace", "--all").Stdout, "")
}

func TestFalseMarkFailsNoBuild(t *testing.T) {
	c, w := onOwn(t, small()...)
	text := strings.Repeat(w.Salt, 20_000) // too large to be sent without asking
	w.Write("tree/file", text)
	tree := content.NewDirectory([]content.Entry{{Name: "file", Node: content.Node{Ref: content.RefOf([]byte(text)), Kind: content.KindFile}}})
	listing, err := tree.Blob().Open()
	harness.Check(t, err)
	data, err := io.ReadAll(listing)
	harness.Check(t, err)
	cache := wire.NewCacheClient(dialAs(t, c, trust.RoleUser, trust.RoleCache))
	_, err = cache.Write(t.Context(), &wire.WriteRequest{Digests: tree.Digest[:], Blobs: [][]byte{data}})
	harness.Check(t, err)
	_, err = cache.Suggest(t.Context(), &wire.SuggestRequest{Digests: tree.Digest[:]})
	harness.Check(t, err)

	file := w.WriteRecipe("build.json", only(shell("cp tree/file out", inputs{"tree": "./tree"})))
	build := harness.Decode[harness.Build](t, w.JSON(0, "wait", w.Detach(file))) // nobody is there to upload again
	equal(t, "output", build.Outputs["out"].Digest, harness.Digest(text))
}

func TestCacheBoundsWritesInTransit(t *testing.T) {
	c, _ := onOwn(t, small()...)
	conn := dialAs(t, c, trust.RoleUser, trust.RoleCache)
	write := func(request *wire.WriteRequest) codes.Code {
		_, err := wire.NewCacheClient(conn).Write(t.Context(), request)
		return status.Code(err)
	}
	equal(t, "a huge write", write(&wire.WriteRequest{Blobs: [][]byte{make([]byte, cachenode.MaxRequestBytes+1)}}), codes.ResourceExhausted)

	slow, giveUp := context.WithCancel(chunk.Announce(t.Context(), []int64{cachenode.MaxRequestBytes}))
	defer giveUp()
	harness.Await(t, "a write to be turned away", func() bool {
		for range cachenode.MaxTransitBytes / cachenode.MaxRequestBytes {
			_, err := conn.NewStream(slow, &grpc.StreamDesc{ClientStreams: true}, wire.Cache_Write_FullMethodName)
			harness.Check(t, err)
		}
		return write(&wire.WriteRequest{}) == codes.Unavailable
	})
	giveUp()
	harness.Await(t, "room for a write", func() bool { return write(&wire.WriteRequest{}) == codes.OK })
}
