package shard

import (
	"slices"
	"strconv"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// BenchmarkSharedWants takes the wants of builds that share a rebuild from their evaluations to the stream,
// and their answers back.
func BenchmarkSharedWants(b *testing.B) {
	const steps, builds = 30_000, 50
	var wants []step.Want
	var answers []*step.Answer
	for i := range steps {
		id := content.Sum([]byte(strconv.Itoa(i)))
		wants, answers = append(wants, step.Want{Task: &step.Task{ID: id}}), append(answers, &step.Answer{ID: id})
	}
	h, serial := newHost(b), 0
	var encoder Encoder
	for b.Loop() {
		var handles []Handle
		for range builds {
			serial++
			record, _ := h.begin(strconv.Itoa(serial), 0)
			handles = append(handles, record.GetAcceptedIndex())
			for turn := range slices.Chunk(wants, WantsPerReport) {
				(&world{e: h.started[len(h.started)-1]}).Want(turn)
				for report := h.Next(h.stream); report != nil; report = h.Next(h.stream) {
					encoder.Encode(report)
				}
				h.Receive(h.stream, &Orders{Taken: len(turn)})
			}
		}
		for commit := range slices.Chunk(answers, 64) {
			var orders Orders
			for _, handle := range handles {
				orders.Deliveries = append(orders.Deliveries, Delivery{handle, commit})
			}
			h.Receive(h.stream, ToOrders(orders.Wire()))
		}
		h.Receive(h.stream, &Orders{Dropped: handles})
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*steps*builds), "ns/want")
}
