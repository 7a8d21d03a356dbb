package faults

import (
	"fmt"
	"syscall"
	"testing"
	"time"
)

func TestEachBlowToABuilderIsOneMishap(t *testing.T) {
	a, b, s := &Node{Name: "a", Role: builder}, &Node{Name: "b", Role: builder}, &Node{Name: "s", Role: scheduler}
	cluster, watch, now := &Cluster{Nodes: []*Node{a, b, s}}, builderWatch{}, time.Now()
	for _, n := range cluster.Nodes {
		n.pidfd = -1 // it has no process
		n.alive.Store(true)
	}
	for _, c := range []struct {
		what  string
		act   func()
		after time.Duration
		want  string
	}{
		{"a scheduler dies", s.kill, time.Second, ""},
		{"a dies and is back before the next look", func() { a.kill(); a.alive.Store(true) }, time.Second, "a[b]"},
		{"b is paused while a may not be in use yet", func() { b.signal(syscall.SIGSTOP) }, time.Second, "b[]"},
		{"b stays paused", func() {}, time.Minute, ""},
		{"b dies", b.kill, time.Second, "b[a]"},
		{"b is killed though dead", b.kill, time.Minute, ""},
		{"a dies while b is dead", a.kill, time.Second, "a[]"},
	} {
		c.act()
		now = now.Add(c.after)
		got := ""
		for _, e := range watch.look(cluster, now) {
			got += fmt.Sprintf("%s%v", e.Subject, e.Args)
		}
		if got != c.want {
			t.Errorf("%s: got %q, want %q", c.what, got, c.want)
		}
	}
}
