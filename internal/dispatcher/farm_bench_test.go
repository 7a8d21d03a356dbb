package dispatcher_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/wire"
)

// peakFarm has 1,000 builders of 32 slots, and 2,000 builds on 9,400 of those. 150 builds share a paced rebuild.
func peakFarm(b *testing.B) *farm {
	f := newFarm(b)
	for i := range 1000 {
		f.addBuilder(fmt.Sprint("b", i), 32).state.Busy = 1
	}
	f.submit("base", "u", edited("base", rebuild(0)[:100])...)
	f.finish(40*time.Second, f.builders...)
	f.submit("rest", "u", edited("base", rebuild(0)[100:])...)
	f.finish(time.Second, f.builders...)
	shared := rebuild(time.Second)
	for i := range 2000 {
		if id := fmt.Sprint(i); i < 150 {
			f.submit(id, id, shared...)
		} else {
			f.submit(id, id, series(id+"-", 5)...)
		}
	}
	f.begin()
	f.pass(time.Second)
	return f
}

// BenchmarkAtThePeak times events that change next to nothing, so that whatever grows with the farm shows.
func BenchmarkAtThePeak(b *testing.B) {
	f := peakFarm(b)
	b.Run("heartbeat", func(b *testing.B) {
		for b.Loop() {
			f.Receive(f.builders[0].connection, &wire.BuilderMessage{State: f.builders[0].state})
			f.Flush()
		}
	})
	b.Run("build", func(b *testing.B) {
		for b.Loop() {
			f.AddBuild("small", "u", wire.Normal, false)
			f.Want("small", wants("edit"))
			message := f.Flush().Messages[0]
			reports := []*wire.Report{failure(message.Body.GetLeases()[0])}
			f.Receive(message.Connection, &wire.BuilderMessage{State: f.builders[0].state, Reports: reports})
			f.DropBuild("small")
			f.Flush()
		}
	})
	b.Run("snapshot", func(b *testing.B) {
		for b.Loop() {
			f.Queues()
		}
	})
	b.Run("second", func(b *testing.B) {
		var ticks time.Duration
		for b.Loop() {
			for range time.Second / tick {
				for _, each := range f.builders {
					f.Receive(each.connection, &wire.BuilderMessage{State: each.state})
				}
				began := time.Now()
				f.Tick(tick)
				f.Lines()
				ticks += time.Since(began)
			}
		}
		b.ReportMetric(float64(ticks)/float64(b.N), "ns/op")
	})
}

// BenchmarkOnAFullFarm times a heartbeat while 2,000 builds ask for more than 1,000 builders have.
// One step in 20 needs most of a builder's memory.
func BenchmarkOnAFullFarm(b *testing.B) {
	f := newFarm(b)
	for i := range 1000 {
		each := f.addBuilder(fmt.Sprint("b", i), 32)
		each.state.Memory = 32 * gib
	}
	for i := range 2000 {
		id := fmt.Sprint(i)
		all := series(id+"-", 25)
		for n, want := range all {
			command, _ := want.Command.Decode()
			if command.Memory = gib; (i*25+n)%20 == 0 {
				command.Memory = 20 * gib
			}
			want.Command = command.Encode()
		}
		if i%100 == 0 {
			f.pass(time.Second)
		}
		f.submitAt([]wire.Priority{wire.Batch, wire.Normal}[i%2], id, all...)
	}
	f.pass(10 * time.Second)
	for b.Loop() {
		f.Receive(f.builders[0].connection, &wire.BuilderMessage{State: f.builders[0].state})
		f.Flush()
	}
}

// BenchmarkBesideOffers times a turn of the loop while another cell offers slots, and 500 builds are short of credit.
func BenchmarkBesideOffers(b *testing.B) {
	r := newRegion(b, 0, []int{300}, []int{300})
	home := r.cells[0]
	r.cut(home.ledger)
	r.runTime = tick
	for i := range 500 {
		r.submit(home, fmt.Sprint(i), fmt.Sprint(i), wire.Normal, series(fmt.Sprint(i, "-"), 100)...)
	}
	r.pass(2 * time.Second)
	for b.Loop() {
		home.Flush()
	}
}
