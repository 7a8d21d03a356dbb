package rpc

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"strconv"
	"testing"
)

// answerLoopback plays a name server that gives 127.0.0.1 for every name.
func answerLoopback(conn net.Conn) {
	defer conn.Close()
	var length uint16
	if binary.Read(conn, binary.BigEndian, &length) != nil {
		return
	}
	query := make([]byte, length)
	if _, err := io.ReadFull(conn, query); err != nil {
		return
	}
	const header, typeA = 12, 1
	question := query[header : header+slices.Index(query[header:], 0)+5]
	reply := slices.Concat(query[:2], []byte{0x85, 0x80, 0, 1, 0, 0, 0, 0, 0, 0}, question)
	if question[len(question)-3] == typeA {
		reply[7] = 1
		reply = append(reply, 0xc0, header, 0, typeA, 0, 1, 0, 0, 0, 60, 0, 4, 127, 0, 0, 1)
	}
	_, _ = conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(reply))), reply...))
}

func TestASilentNameServerIsPassedOver(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	address := net.JoinHostPort("scheduler-1.farm.test.", strconv.Itoa(listener.Addr().(*net.TCPAddr).Port))
	conn, err := dialHedged(t.Context(), "tcp", address, func(skipped int) dialFunc {
		return func(context.Context, string, string) (net.Conn, error) {
			if skipped == 0 {
				<-t.Context().Done()
				return nil, errors.New("silence")
			}
			near, far := net.Pipe()
			go answerLoopback(far)
			return near, nil
		}
	})
	if err != nil {
		t.Fatalf("got %v, while the first server is still silent", err)
	}
	_ = conn.Close()
}

func TestSkippingSparesOnlyTheFirstServers(t *testing.T) {
	var asked []string
	dial := skipping(1, func(_ context.Context, _, server string) (net.Conn, error) {
		asked = append(asked, server)
		return nil, io.EOF
	})
	for _, server := range []string{"first", "first", "second", "first", "third"} {
		_, _ = dial(t.Context(), "udp", server)
	}
	if want := []string{"second", "third"}; !slices.Equal(asked, want) {
		t.Errorf("asked %q, want %q", asked, want)
	}
}
