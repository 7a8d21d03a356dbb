package rpc

import (
	"testing"
	"time"
)

func TestLostPacketsCountAsDelay(t *testing.T) {
	var meter lossMeter
	info := tcpInfo{Rtt: 100}
	for _, phase := range []struct {
		name        string
		turns       int
		sent, lost  uint32
		least, most time.Duration
	}{
		{"a sound link", 50, 3, 0, 100 * time.Microsecond, 100 * time.Microsecond},
		{"one loss in a large transfer", 1, 1000, 1, 0, time.Millisecond},
		{"every third is lost", 4, 3, 1, 50 * time.Millisecond, 70 * time.Millisecond},
		{"nothing is sent", 50, 0, 0, 50 * time.Millisecond, 70 * time.Millisecond},
		{"sound again", 10, 3, 0, 0, 2 * time.Millisecond},
	} {
		var got time.Duration
		for range phase.turns {
			info.Data_segs_out += phase.sent
			info.Total_retrans += phase.lost
			got = meter.roundTrip(&info)
		}
		if got < phase.least || got > phase.most {
			t.Errorf("%s: got %v", phase.name, got)
		}
	}
}

func TestABacklogIsWhatALivePeerHasNotAcknowledged(t *testing.T) {
	var meter ackMeter
	for second, c := range []struct {
		name string
		info tcpInfo
		want time.Duration
	}{
		{"idle", tcpInfo{Bytes_acked: 5}, 0},
		{"just sent", tcpInfo{Bytes_acked: 5, Unacked: 1}, 0},
		{"the next just sent", tcpInfo{Bytes_acked: 9, Unacked: 1}, 0},
		{"the peer is silent", tcpInfo{Bytes_acked: 9, Unacked: 1, Last_data_recv: 1200}, 0},
		{"the peer speaks", tcpInfo{Bytes_acked: 9, Unacked: 2, Last_data_recv: 300}, 2 * time.Second},
		{"all acknowledged", tcpInfo{Bytes_acked: 20}, 0},
	} {
		if got := meter.backlog(&c.info, time.Unix(int64(second), 0)); got != c.want {
			t.Errorf("%s: got %v", c.name, got)
		}
	}
}
