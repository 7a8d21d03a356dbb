package rpc

import (
	"testing"
	"time"
)

// afterTenSeconds shows a meter a connection once a second, and returns its last reading.
func afterTenSeconds(info tcpInfo, each func(*tcpInfo), read func(*tcpInfo, time.Time) time.Duration) (last time.Duration) {
	for second := range int64(11) {
		each(&info)
		last = read(&info, time.Unix(second, 0))
	}
	return last
}

func silent(*tcpInfo)      {}
func chatters(i *tcpInfo)  { i.Bytes_received += 100 }
func pours(i *tcpInfo)     { i.Bytes_received += 10_000 }
func takes(i *tcpInfo)     { i.Bytes_acked += 1000 }
func reordered(i *tcpInfo) { i.Rcv_ooopack++ }

func TestOnlyArrivalsInBulkShowAQueue(t *testing.T) {
	for name, c := range map[string]struct {
		unacked uint32
		each    func(*tcpInfo)
		want    time.Duration
	}{
		"an acknowledgement behind an answer": {1, pours, 10 * time.Second},
		"a cut":                               {1, silent, 0},
		"own large packets are dropped":       {1, chatters, 0},
		"the peer's are":                      {1, reordered, 0},
		"nothing was sent":                    {0, pours, 0},
		"a quick link":                        {1, func(i *tcpInfo) { pours(i); takes(i) }, 0},
	} {
		if got := afterTenSeconds(tcpInfo{Unacked: c.unacked}, c.each, new(queueMeter).wait); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestTroubleIsExcusedOnlyWhileThePeerGivesSignsOfLife(t *testing.T) {
	lossy, shut := tcpInfo{Unacked: 9, Ca_state: recovering}, tcpInfo{Notsent_bytes: 1}
	full := tcpInfo{Unacked: 9, Ca_state: recovering, Rtt: 300_000}
	for name, c := range map[string]struct {
		info tcpInfo
		each func(*tcpInfo)
		want time.Duration
	}{
		"loss upon loss":             {lossy, takes, 10 * time.Second},
		"one loss on a full link":    {full, chatters, 10 * time.Second},
		"a relay that holds back":    {shut, chatters, 10 * time.Second},
		"a cut":                      {lossy, silent, 0},
		"a cut of a full link":       {full, silent, 0},
		"large packets are dropped":  {lossy, chatters, 0},
		"a paused peer":              {shut, silent, 0},
		"a transfer with no trouble": {tcpInfo{Unacked: 9}, takes, 0},
	} {
		if got := afterTenSeconds(c.info, c.each, new(troubleMeter).excuse); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestTheLimitOfATransferOutlastsItsQueue(t *testing.T) {
	var idle, busy peak
	began := time.Now()
	idle.hold(longestSilence, false, began)
	busy.hold(longestSilence, true, began)
	if idle.hold(silenceLimit, false, began) != silenceLimit || busy.hold(silenceLimit, true, began.Add(peakLife)) != longestSilence ||
		busy.hold(silenceLimit, true, began.Add(peakLife+time.Second)) != silenceLimit {
		t.Errorf("idle: %v, busy: %v", idle, busy)
	}
}
