package client

import (
	"net"
	"slices"
	"testing"
)

func TestAGatewayOutOfReachIsPassedOver(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	const closed = "127.0.0.1:0"
	open := listener.Addr().String()
	if got := inReach(t.Context(), []string{closed, open}); !slices.Equal(got, []string{open}) {
		t.Errorf("got %v, want only %s", got, open)
	}
	if got := inReach(t.Context(), []string{closed, closed}); len(got) != 2 {
		t.Errorf("with none in reach, got %v", got)
	}
}
