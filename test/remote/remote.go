// Package remote is a small client of the Remote Execution API, for tests and load. It imports nothing of the product.
package remote

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"strings"

	"cloud.google.com/go/longrunning/autogen/longrunningpb"
	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"google.golang.org/genproto/googleapis/bytestream"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"
)

// A Client has one connection to a gateway.
type Client struct {
	repb.ActionCacheClient
	repb.CapabilitiesClient
	repb.ContentAddressableStorageClient
	repb.ExecutionClient
	bytestream.ByteStreamClient
	Conn *grpc.ClientConn
}

// Flags reads what "quarry bazelrc" prints.
func Flags(bazelrc string) map[string]string {
	flags := map[string]string{}
	for line := range strings.Lines(bazelrc) {
		name, value, _ := strings.Cut(strings.TrimPrefix(strings.TrimSpace(line), "build --"), "=")
		flags[name] = strings.NewReplacer(`\\`, `\`, `\`, "").Replace(value)
	}
	return flags
}

// Dial connects as Bazel would with those flags.
func Dial(flags map[string]string, options ...grpc.DialOption) (*Client, error) {
	own, badKey := tls.LoadX509KeyPair(flags["tls_client_certificate"], flags["tls_client_key"])
	authority, err := os.ReadFile(flags["tls_certificate"])
	if err := cmp.Or(badKey, err); err != nil {
		return nil, err
	}
	config := &tls.Config{Certificates: []tls.Certificate{own}, RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(authority)
	address := strings.TrimPrefix(flags["remote_executor"], "grpcs://")
	options = append(options, grpc.WithTransportCredentials(credentials.NewTLS(config)))
	conn, err := grpc.NewClient("passthrough:///"+address, options...)
	return &Client{
		repb.NewActionCacheClient(conn), repb.NewCapabilitiesClient(conn), repb.NewContentAddressableStorageClient(conn),
		repb.NewExecutionClient(conn), bytestream.NewByteStreamClient(conn), conn,
	}, err
}

// InInvocation returns a context for the calls of one run of a tool.
func InInvocation(ctx context.Context, id string) context.Context {
	header := Encode(&repb.RequestMetadata{ToolInvocationId: id})
	const name = "build.bazel.remote.execution.v2.requestmetadata-bin"
	return metadata.NewOutgoingContext(ctx, metadata.Pairs(name, header))
}

// Encode panics on text that is not UTF-8.
func Encode(message proto.Message) string {
	data, err := proto.Marshal(message)
	if err != nil {
		panic(err)
	}
	return string(data)
}

// Digest returns a blob's.
func Digest(blob string) *repb.Digest {
	return &repb.Digest{Hash: fmt.Sprintf("%x", sha256.Sum256([]byte(blob))), SizeBytes: int64(len(blob))}
}

// Path returns the end of a blob's resource names.
func Path(digest *repb.Digest) string {
	return fmt.Sprintf("%s/%d", digest.GetHash(), digest.GetSizeBytes())
}

// Send makes one ByteStream write, with a message for each piece, and returns its committed_size.
func (c *Client) Send(ctx context.Context, resource string, pieces ...string) (int64, error) {
	stream, err := c.Write(ctx)
	if err != nil {
		return 0, err
	}
	var offset int64
	for i, piece := range pieces {
		_ = stream.Send(&bytestream.WriteRequest{ // CloseAndRecv says why it failed
			ResourceName: resource, WriteOffset: offset, Data: []byte(piece), FinishWrite: i == len(pieces)-1,
		})
		resource, offset = "", offset+int64(len(piece))
	}
	response, err := stream.CloseAndRecv()
	return response.GetCommittedSize(), err
}

// Upload stores a blob as Bazel does.
func (c *Client) Upload(ctx context.Context, blob string) error {
	_, err := c.Send(ctx, "uploads/id/blobs/"+Path(Digest(blob)), blob)
	return err
}

// Await returns the response that ends a stream of Execute or WaitExecution.
func Await(stream repb.Execution_ExecuteClient, err error) (*repb.ExecuteResponse, error) {
	var update *longrunningpb.Operation
	for err == nil && !update.GetDone() {
		update, err = stream.Recv()
	}
	if err != nil {
		return nil, err
	}
	response := new(repb.ExecuteResponse)
	return response, update.GetResponse().UnmarshalTo(response)
}
