package gateway

import (
	"context"
	"crypto/tls"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/quarrylabs/quarry/internal/membership/trust"
)

// leaveDescriptors limits the process to 256 open files, of which only the last are free, until the test ends.
func leaveDescriptors(t *testing.T, free int) {
	var usual syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual); err != nil {
		t.Fatal(err)
	}
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 256, Max: usual.Max}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual) })
	var files []*os.File
	for file, err := os.Open(os.DevNull); err == nil; file, err = os.Open(os.DevNull) {
		files = append(files, file)
		t.Cleanup(func() { _ = file.Close() })
	}
	for _, file := range files[len(files)-free:] {
		_ = file.Close()
	}
}

func TestIdleUsersLeaveAGatewayADescriptor(t *testing.T) {
	o, g := office{t, must(trust.NewAuthority())}, &gateway{lookout: newLookout(), budget: newBudget()}
	o.certify(g, time.Now())
	g.lookout.show(&outlook{asked: time.Now().Add(time.Hour)})
	_, pass, _ := o.pass(trust.RoleUser, time.Now())
	user := credentials.NewTLS(&tls.Config{Certificates: []tls.Certificate{pass}, InsecureSkipVerify: true})

	// The users' ends are opened first, so that only the gateway takes of what is left.
	listener, sockets := must(net.Listen("tcp", "127.0.0.1:0")), make([]net.Conn, 64)
	for i := range sockets {
		sockets[i] = must(net.Dial("tcp", listener.Addr().String()))
	}
	leaveDescriptors(t, len(sockets))
	server, served := g.newServer(), 0
	defer server.Stop()
	go func() { _ = server.Serve(listener) }()
	for _, socket := range sockets {
		dialer := grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return socket, nil })
		conn := must(grpc.NewClient("passthrough:gateway", dialer, grpc.WithTransportCredentials(user)))
		t.Cleanup(func() { _ = conn.Close() })
		if _, err := repb.NewCapabilitiesClient(conn).GetCapabilities(t.Context(), nil); err == nil {
			served++
		}
	}
	if served == 0 {
		t.Fatal("nobody was served")
	}
	if _, err := os.ReadFile(os.DevNull); err != nil {
		t.Errorf("beside %d idle users, the gateway can open no file: %v", served, err)
	}
}
