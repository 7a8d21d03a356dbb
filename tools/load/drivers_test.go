package main

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"strings"
	"sync"
	"testing"
)

// threeDrivers returns the first and the third of three. The second has failed.
func threeDrivers(t *testing.T) (first, third *drivers) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	first, second, third := &drivers{size: 3}, &drivers{size: 3, place: 1}, &drivers{size: 3, place: 2}
	t.Cleanup(func() { first.close(); third.close() })
	for _, member := range []*drivers{second, third} {
		if err := member.dial(t.Context(), listener.Addr().String()); err != nil {
			t.Fatal(err)
		}
		conn, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		first.links = append(first.links, newLink(conn))
	}
	second.leave(errors.New("no room"))
	return first, third
}

func TestADriverThatFailsTellsTheFirstWhy(t *testing.T) {
	first, third := threeDrivers(t)
	var other sync.WaitGroup
	defer other.Wait()
	other.Go(func() { _ = third.meet(t.Context()) })
	if err := first.meet(t.Context()); !strings.Contains(fmt.Sprint(err), "left: no room") {
		t.Errorf("got %v", err)
	}
}

func TestAFailedDriverLosesOnlyItsOwnBuilds(t *testing.T) {
	first, third := threeDrivers(t)
	var members sync.WaitGroup
	defer members.Wait()
	for _, member := range []*drivers{first, third} {
		members.Go(func() {
			jobs := []*job{{}, {}, {}}
			jobs[member.place].build.ID = fmt.Sprint(member.place)
			err := member.pool(t.Context(), jobs)
			r := round{jobs: withoutLost(jobs), lost: 1, disturbed: true}
			if err != nil || len(r.jobs) != 2 || r.jobs[0].build.ID != "0" || r.jobs[1].build.ID != "2" {
				t.Errorf("member %d has %d builds, and %v", member.place, len(r.jobs), err)
			}
			if err := r.gates(); !strings.Contains(fmt.Sprint(err), "1 builds were lost") {
				t.Errorf("a lost build must miss a gate, but got %v", err)
			}
		})
	}
}

func TestTheOthersDoTheShareOfAFailedDriver(t *testing.T) {
	first, third := threeDrivers(t)
	var members sync.WaitGroup
	defer members.Wait()
	for _, member := range []*drivers{first, third} {
		members.Go(func() {
			results, err := divide(t.Context(), member, 4, func(i int) (int, error) {
				if i == 2 && member == third {
					return 0, errors.New("timed out")
				}
				return 10 + i, nil
			})
			if member == third && err == nil {
				t.Error("a call that failed twice must be an error")
			} else if member == first && (err != nil || !maps.Equal(results, map[int]int{0: 10, 1: 11, 2: 12, 3: 13})) {
				t.Errorf("got %v, %v", results, err)
			}
		})
	}
}
