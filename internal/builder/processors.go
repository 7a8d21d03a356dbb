package builder

import (
	"math"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	// idleSampling is how seldom a builder without steps looks, since a thousand such may share one machine.
	idleSampling = 5 * time.Second
	// stealMemory is how long stolen time counts. A host stays crowded for minutes, and single samples are noisy.
	stealMemory = 15 * time.Second
	// leastWanted, in seconds, keeps the few ticks of an idle machine from looking like a large part.
	leastWanted = 1
)

// A processorMeter measures how busy the processors are that the builder may use, whoever uses them, and how much
// time the host of its virtual machine withholds.
type processorMeter struct {
	sampled       time.Time
	worked, idled float64 // seconds
	busy          float32 // the part of the time between the last two samples

	machine       procfs.CPUStat // of all processors, at the last sample
	wanted, steal float64        // seconds, which fade over stealMemory
}

// stolen returns the part of the time that the machine has lately wanted, and not got.
func (m *processorMeter) stolen() float32 { return float32(m.steal / max(m.wanted, leastWanted)) }

// tick comes at each heartbeat.
func (m *processorMeter) tick(idle bool) {
	if !idle || time.Since(m.sampled) >= idleSampling {
		m.sample()
	}
	if idle {
		m.busy = 0
	}
}

func (m *processorMeter) sample() {
	var own unix.CPUSet
	proc, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &own) != nil {
		return
	}
	stat, err := proc.Stat()
	if err != nil {
		return
	}
	var worked, idled float64
	for number, cpu := range stat.CPU {
		if own.IsSet(int(number)) {
			worked, idled = worked+timeWanted(cpu), idled+cpu.Idle+cpu.Iowait
		}
	}
	if passed := worked + idled - m.worked - m.idled; passed > 0 {
		m.busy = float32((worked - m.worked) / passed)
	}
	m.worked, m.idled = worked, idled
	m.noteSteal(stat.CPUTotal, time.Now())
}

func (m *processorMeter) noteSteal(machine procfs.CPUStat, now time.Time) {
	if !m.sampled.IsZero() {
		kept := math.Exp(-float64(now.Sub(m.sampled)) / float64(stealMemory))
		m.wanted = kept*m.wanted + timeWanted(machine) - timeWanted(m.machine)
		m.steal = kept*m.steal + machine.Steal - m.machine.Steal
	}
	m.sampled, m.machine = now, machine
}

func timeWanted(cpu procfs.CPUStat) float64 {
	return cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
}
