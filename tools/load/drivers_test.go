package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"strings"
	"testing"
)

func TestADriverThatFailsTellsTheFirstWhy(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	second := &drivers{size: 2, place: 1}
	if err := second.dial(t.Context(), listener.Addr().String()); err != nil {
		t.Fatal(err)
	}
	conn, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	first := &drivers{size: 2, links: []link{{conn, json.NewDecoder(conn)}}}
	defer first.close()
	second.leave(errors.New("gate missed"))
	if err := first.meet(t.Context()); !strings.Contains(fmt.Sprint(err), "left: gate missed") {
		t.Errorf("got %v", err)
	}
}
