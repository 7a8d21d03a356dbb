package cluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
)

const lowestPort = 10000

// A Reservation is a free loopback address that stays free while its node is dead.
//
// Its port is outside the range that the kernel gives to outgoing connections.
// Other Quarry processes keep off it because the reservation binds the same port
// for UDP, which does not hinder the node's TCP.
type Reservation struct {
	claim net.PacketConn
}

// Reserve reserves the preferred address, if there is one and it is free, or else another.
func Reserve(preferred string) (*Reservation, error) {
	if isLoopback(preferred) {
		if reservation, err := reserve(preferred); err == nil {
			return reservation, nil
		}
	}
	text, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if err != nil {
		return nil, err
	}
	var low, high int
	if _, err := fmt.Sscan(string(text), &low, &high); err != nil {
		return nil, fmt.Errorf("reading the kernel's range of local ports: %w", err)
	}
	const attempts = 1000
	for attempt := range attempts {
		port := lowestPort + rand.IntN(1<<16-lowestPort)
		// Some machines' range leaves no port outside it.
		if low <= port && port <= high && attempt < attempts/2 {
			continue
		}
		if reservation, err := reserve("127.0.0.1:" + strconv.Itoa(port)); err == nil {
			return reservation, nil
		}
	}
	return nil, errors.New("found no free port on 127.0.0.1")
}

func reserve(address string) (*Reservation, error) {
	claim, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	probe, err := net.Listen("tcp", address)
	if err == nil {
		err = probe.Close()
	}
	if err != nil {
		return nil, errors.Join(err, claim.Close())
	}
	return &Reservation{claim: claim}, nil
}

// Address returns the reserved HOST:PORT.
func (r *Reservation) Address() string { return r.claim.LocalAddr().String() }

// Release ends the reservation.
func (r *Reservation) Release() { _ = r.claim.Close() }
