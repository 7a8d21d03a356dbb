package sandbox

import "sync"

// stepsMemory holds the memory of each running step, as it was at the last look. It bounds them together.
type stepsMemory struct {
	mutex sync.Mutex
	steps map[*watchdog]int64
	total int64
}

// note takes zero for a step that has ended.
func (c *stepsMemory) note(w *watchdog, memory int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.total += memory - c.steps[w]
	if c.steps[w] = memory; memory == 0 {
		delete(c.steps, w)
	}
}

// passes reports whether the steps would pass their limit with so much more.
func (c *stepsMemory) passes(limits Limits, more int64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return limits.TotalMemoryBytes > 0 && c.total+more > limits.TotalMemoryBytes
}

// mustYield reports whether the steps have passed their limit, and this one is expendable,
// or else none is and it is furthest beyond what was set aside.
func (c *stepsMemory) mustYield(w *watchdog) bool {
	if passed := c.passes(w.limits, 0); !passed || w.expendable {
		return passed
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	beyond := c.steps[w] - w.setAside
	for other, memory := range c.steps {
		if other.expendable || memory-other.setAside > beyond {
			return false
		}
	}
	return beyond > 0
}
