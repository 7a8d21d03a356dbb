package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/quarrylabs/quarry/internal/fakerepo/runner"
)

// drivers share one workload, each on a machine of its own, so that the clients
// do not queue for one machine's cores. All derive the same builds from the seed, submit their share,
// and exchange the results, so each judges the whole run.
type drivers struct {
	size, place int
	links       []link // the first member has one to each other; they have one to it
	lost        error  // why links are broken
}

type link struct {
	net.Conn
	*json.Decoder
	broken bool
}

func newLink(conn net.Conn) link { return link{Conn: conn, Decoder: json.NewDecoder(conn)} }

// joinDrivers waits for the other drivers. The first to be counted, at place 0, listens on address.
// They must agree on workload.
func joinDrivers(ctx context.Context, address string, size, place int, workload string) (*drivers, error) {
	c := &drivers{size: size, place: place}
	var err error
	if place > 0 {
		err = c.dial(ctx, address)
	} else if size > 1 {
		err = c.accept(ctx, address)
	}
	var all map[int]string
	if err == nil {
		all, err = exchange(ctx, c, map[int]string{place: workload})
	}
	for other := 0; other < size && err == nil; other++ {
		if all[other] != workload {
			err = fmt.Errorf("member %d runs %q, not %q", other, all[other], workload)
		}
	}
	if err != nil {
		c.close()
		return nil, fmt.Errorf("joining the drivers at %s: %w", address, err)
	}
	return c, nil
}

func (c *drivers) dial(ctx context.Context, address string) error {
	for {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil {
			c.links = []link{newLink(conn)}
			return nil
		}
		if sleep(ctx, 100*time.Millisecond) != nil {
			return err
		}
	}
}

func (c *drivers) accept(ctx context.Context, address string) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return err
	}
	stop := func() { _ = listener.Close() }
	defer stop()
	defer context.AfterFunc(ctx, stop)()
	for len(c.links) < c.size-1 {
		conn, err := listener.Accept()
		if err != nil {
			return errors.Join(ctx.Err(), err)
		}
		c.links = append(c.links, newLink(conn))
	}
	return nil
}

func (c *drivers) close() {
	for i := range c.links {
		_ = c.links[i].Close()
	}
}

// leave closes the links. After a failure it first tells the others why, so that the first driver's report has that.
func (c *drivers) leave(failure error) {
	for _, l := range c.links {
		if failure != nil && l.SetWriteDeadline(time.Now().Add(time.Second)) == nil {
			_ = json.NewEncoder(l).Encode(failure.Error()) // or they only see the link close
		}
	}
	c.close()
}

// exchange adds to each member's map what the others have in theirs. It returns when all have called it.
func exchange[T any](ctx context.Context, c *drivers, known map[int]T) (map[int]T, error) {
	known, err := gather(ctx, c, known)
	return known, cmp.Or(err, c.lost)
}

// gather is exchange, but goes on without the members that have failed, unless the first is one.
func gather[T any](ctx context.Context, c *drivers, known map[int]T) (map[int]T, error) {
	defer context.AfterFunc(ctx, c.close)()
	send := func(l *link) error { return json.NewEncoder(l).Encode(known) }
	receive := func(l *link) error {
		var message json.RawMessage
		var reason string
		if err := l.Decode(&message); err != nil {
			return err
		} else if json.Unmarshal(message, &reason) == nil && reason != "" {
			return fmt.Errorf("%s left: %s", l.RemoteAddr(), reason)
		}
		return json.Unmarshal(message, &known)
	}
	turns := []func(*link) error{send, receive}
	if c.place == 0 {
		turns = []func(*link) error{receive, send}
	}
	for _, turn := range turns {
		for i := range c.links {
			if l := &c.links[i]; !l.broken {
				if err := turn(l); err != nil {
					l.broken, c.lost = true, errors.Join(c.lost, fmt.Errorf("lost a driver: %w", err))
				}
			}
		}
	}
	if c.place > 0 || ctx.Err() != nil {
		return known, cmp.Or(ctx.Err(), c.lost)
	}
	return known, nil
}

// divide returns the results of do for 0 to count-1. Each member works out its share, and then any that is still
// missing, so neither a member that fails nor one failed call loses a result.
func divide[T any](ctx context.Context, c *drivers, count int, do func(int) (T, error)) (map[int]T, error) {
	results := map[int]T{}
	for i := c.place; i < count; i += c.size {
		if result, err := do(i); err == nil {
			results[i] = result
		}
	}
	results, err := gather(ctx, c, results)
	for i := 0; i < count && err == nil; i++ {
		if _, known := results[i]; !known {
			results[i], err = do(i)
		}
	}
	return results, err
}

// meet returns when all members have called it.
func (c *drivers) meet(ctx context.Context) error {
	_, err := exchange(ctx, c, map[int]bool{})
	return err
}

// share returns the jobs that this member submits.
func (c *drivers) share(jobs []*job) (own []*job) {
	for i := c.place; i < len(jobs); i += c.size {
		own = append(own, jobs[i])
	}
	return own
}

// An outcome is what one member tells the others of a job. Its times count from when the job was due,
// so the members' clocks need not agree.
type outcome struct {
	Build      runner.Build
	Cost       runner.Cost
	Late, Wait time.Duration
	Error      string
	Unfinished bool
}

// pool fills in the jobs that the other members submitted, and marks those of members that have failed.
func (c *drivers) pool(ctx context.Context, jobs []*job) error {
	outcomes := map[int]outcome{}
	for i := c.place; i < len(jobs); i += c.size {
		j := jobs[i]
		o := outcome{Build: j.build, Late: j.build.Start.Sub(j.start), Wait: j.wait(), Cost: j.build.Cost}
		if j.err != nil {
			o.Error, o.Unfinished = j.err.Error(), errors.Is(j.err, context.DeadlineExceeded)
		}
		outcomes[i] = o
	}
	outcomes, err := gather(ctx, c, outcomes)
	if err != nil {
		return err
	}
	for i, j := range jobs {
		o, known := outcomes[i]
		j.build, j.lost = o.Build, !known
		j.build.Start, j.build.End, j.build.Cost = j.start.Add(o.Late), j.start.Add(o.Wait), o.Cost
		if o.Unfinished {
			j.err = fmt.Errorf("%w: %s", context.DeadlineExceeded, o.Error)
		} else if o.Error != "" {
			j.err = errors.New(o.Error)
		}
	}
	return nil
}
