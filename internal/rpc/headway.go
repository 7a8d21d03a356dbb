package rpc

import (
	"time"
)

// A queueMeter times a round trip that has not ended: how long this end's bytes have gone unacknowledged while the
// peer's kept arriving in bulk. An end that only receives learns of a queue no sooner, since the first acknowledgement is in it.
type queueMeter struct {
	acked, received uint64
	early           uint32 // packets that came out of order
	since           time.Time
	waited          time.Duration
}

// bulkBytes between two measurements are more than standings, heartbeats and pings.
const bulkBytes = 1000

func (m *queueMeter) wait(info *tcpInfo, now time.Time) time.Duration {
	if info.Unacked == 0 || info.Bytes_acked != m.acked || m.since.IsZero() {
		m.since, m.waited = time.Time{}, 0
		if info.Unacked > 0 {
			m.since = now
		}
	} else if info.Bytes_received-m.received >= bulkBytes || m.waited > 0 && info.Rcv_ooopack != m.early {
		m.waited = now.Sub(m.since)
	}
	m.acked, m.received, m.early = info.Bytes_acked, info.Bytes_received, info.Rcv_ooopack
	return m.waited
}

// A peak is the longest limit that a connection has lately had while it received in bulk.
// After a deep queue has drained, the sender still waits by that queue before it sends a lost packet again.
type peak struct {
	limit time.Duration
	at    time.Time
}

const peakLife = 2 * longestSilence

// hold returns the limit to apply.
func (p *peak) hold(limit time.Duration, bulk bool, now time.Time) time.Duration {
	if now.Sub(p.at) > peakLife {
		p.limit = 0
	}
	if bulk && limit >= p.limit {
		p.limit, p.at = limit, now
	}
	return max(limit, p.limit)
}

// A troubleMeter corrects TCP_USER_TIMEOUT, which runs from the first of a series of losses, or from when the peer's
// window shut, whatever has got through since.
type troubleMeter struct {
	acked, received uint64
	began, moved    time.Time // zero without trouble
	excused         time.Duration
}

const (
	// recovering is TCP_CA_Recovery, which only TCP_CA_Loss exceeds.
	recovering = 3
	// A link that queues for fullQueue loses packets because it is full, and may lose one several times.
	fullQueue = 100 * time.Millisecond
)

// excuse returns how much of the present trouble is no sign of a cut. It grows only while the peer gives signs of life.
func (m *troubleMeter) excuse(info *tcpInfo, now time.Time) time.Duration {
	acked, heard := info.Bytes_acked != m.acked, info.Bytes_received != m.received
	shut := info.Unacked == 0 && info.Notsent_bytes > 0 // as by a relay or proxy in front of a narrow link
	full := time.Duration(info.Rtt)*time.Microsecond >= time.Duration(info.Min_rtt)*time.Microsecond+fullQueue
	m.acked, m.received = info.Bytes_acked, info.Bytes_received
	switch {
	case !shut && info.Retrans == 0 && info.Ca_state < recovering:
		m.began, m.moved, m.excused = time.Time{}, time.Time{}, 0
	case m.began.IsZero():
		m.began, m.moved = now, now
	case acked, heard && shut:
		m.moved, m.excused = now, now.Sub(m.began)
	case heard && full && now.Sub(m.moved) < longestSilence-silenceLimit:
		m.excused = now.Sub(m.began)
	}
	return m.excused.Round(time.Second)
}
