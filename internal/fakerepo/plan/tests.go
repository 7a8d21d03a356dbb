package plan

import (
	"strconv"
	"time"
)

const (
	testsPerProgram = 40
	flakyIn200      = 3
	longOneIn       = 2000
	longFactor      = 100 // times the median
	ordinaryFactor  = 15  // the most for all others
)

// appendTests adds a program's tests, and last a step that sums them up. Flaky and long tests go by their numbers, so
// that a small repository has its share too. The program of rank 0 has a long one.
func (s Settings) appendTests(steps []Step, program string, rank int) []Step {
	results := make([]Input, testsPerProgram)
	for i := range results {
		test := s.step(Test, program+".test"+strconv.Itoa(i), []Input{outputOf(program)})
		number, factor := rank*testsPerProgram+i, min(LogNormal(Hash(test.Name)^s.Seed, 1, 1), ordinaryFactor)
		if number%longOneIn == 0 {
			factor = longFactor
		}
		test.Duration = time.Duration(factor*s.TestSeconds*s.TimeScale*1e6) * time.Microsecond
		test.Flaky = (number+199)*flakyIn200%200 < flakyIn200
		steps, results[i] = append(steps, test), outputOf(test.Name)
	}
	return append(steps, s.step(Summary, program+".tests", results))
}
