package rpc

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/membership/trust"
)

// vetting returns the options that put each call to a credential's Vet, also on a connection that is open already.
func vetting(credential trust.Credential) []grpc.DialOption {
	if credential.Vet() == nil {
		return nil
	}
	return []grpc.DialOption{grpc.WithPerRPCCredentials(vetter(credential.Vet()))}
}

// A vetter is gRPC's one hook that sees a call's server before anything is sent. A refused one counts as down.
type vetter trust.Vet

func (vetter) RequireTransportSecurity() bool { return true }

func (vet vetter) GetRequestMetadata(ctx context.Context, _ ...string) (none map[string]string, err error) {
	request, _ := credentials.RequestInfoFromContext(ctx)
	server, _ := request.AuthInfo.(credentials.TLSInfo)
	if err = vet(ctx, trust.GrantOf(server.State.PeerCertificates[0])); ctx.Err() != nil {
		err = status.FromContextError(ctx.Err()).Err()
	} else if err != nil {
		err = status.Error(codes.Unavailable, err.Error())
	}
	return none, err
}
