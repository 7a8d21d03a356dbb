package cluster

import (
	"errors"
	"syscall"
	"testing"
	"time"
)

func TestListenWaitsAMomentForTheLastHolder(t *testing.T) {
	reservation, err := Reserve("")
	if err != nil {
		t.Fatal(err)
	}
	defer reservation.Release()
	holder, err := Listen(reservation.Address())
	if err != nil {
		t.Fatal(err)
	}
	if _, err := Listen(reservation.Address()); !errors.Is(err, syscall.EADDRINUSE) {
		t.Fatalf("beside a holder that stays: %v", err)
	}
	time.AfterFunc(10*time.Millisecond, func() { _ = holder.Close() })
	successor, err := Listen(reservation.Address())
	if err != nil {
		t.Fatal(err)
	}
	_ = successor.Close()
}
