package builder

import (
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// A processorMeter measures how busy the processors are that the builder may use, whoever uses them.
type processorMeter struct {
	worked, idled float64 // seconds
	busy          float32 // the part of the time between the last two samples
}

func (m *processorMeter) sample() {
	var own unix.CPUSet
	proc, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &own) != nil {
		return
	}
	stat, _ := proc.Stat()
	var worked, idled float64
	for number, cpu := range stat.CPU {
		if own.IsSet(int(number)) {
			worked += cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
			idled += cpu.Idle + cpu.Iowait
		}
	}
	if passed := worked + idled - m.worked - m.idled; passed > 0 {
		m.busy = float32((worked - m.worked) / passed)
	}
	m.worked, m.idled = worked, idled
}
