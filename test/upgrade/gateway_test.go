package upgrade_test

import (
	"cmp"
	"context"
	"crypto/rand"
	"testing"

	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/test/harness"
	"github.com/quarrylabs/quarry/test/remote"
)

type gatewayClient struct {
	*remote.Client
	t *testing.T
}

func (f *farm) dialGateway() gatewayClient {
	var bazelrc harness.Result
	harness.Await(f.t, "a gateway", func() bool {
		bazelrc = f.admin.Quarry("bazelrc")
		return bazelrc.Code == 0
	})
	client, err := remote.Dial(remote.Flags(bazelrc.Stdout))
	harness.Check(f.t, err)
	f.t.Cleanup(func() { _ = client.Conn.Close() })
	return gatewayClient{client, f.t}
}

// execute returns the digest of a script's file "out". As Bazel does, it tries again while the gateway is away.
func (g gatewayClient) execute(script string) (digest string) {
	g.t.Helper()
	command := remote.Encode(&repb.Command{Arguments: []string{"sh", "-c", script}, OutputPaths: []string{"out"}})
	action := remote.Encode(&repb.Action{CommandDigest: remote.Digest(command), InputRootDigest: remote.Digest("")})
	ctx, cancel := context.WithTimeout(remote.InInvocation(g.t.Context(), rand.Text()), harness.Patience)
	defer cancel()
	harness.Await(g.t, "an action", func() bool {
		var response *repb.ExecuteResponse
		err := cmp.Or(g.Upload(ctx, command), g.Upload(ctx, action))
		if err == nil {
			response, err = remote.Await(g.Execute(ctx, &repb.ExecuteRequest{ActionDigest: remote.Digest(action)}))
		}
		if err = cmp.Or(err, status.ErrorProto(response.GetStatus())); status.Code(err) == codes.Unavailable {
			return false
		}
		harness.Check(g.t, err)
		for _, file := range response.GetResult().GetOutputFiles() {
			digest = "sha256:" + file.GetDigest().GetHash()
		}
		return true
	})
	return digest
}
