package junit

// This file tells a test that has failed from one whose step has, because of a test that ran with it.

import "slices"

// Blame returns the runs with each failure where CTest puts it. A test's step also runs the cleanups of its fixtures,
// and fails with them. The test has then passed, and each such cleanup gets a failed run, unless it has one of its own.
func Blame(runs []Run) (blamed []Run) {
	failsAlone, culprits := map[string]bool{}, make([][]string, len(runs))
	for i, run := range runs {
		if culprits[i] = run.culprits(); run.Verdict == Failed && culprits[i] == nil {
			failsAlone[run.Test] = true
		}
	}
	for i, run := range runs {
		for _, name := range culprits[i] {
			if suffix := " (with " + run.Name + ")"; !failsAlone[name] {
				blamed = append(blamed, Run{Name: name + suffix, Test: name, Suffix: suffix, Verdict: Failed, Report: run.Report})
			}
			run.Verdict, run.FailedRuns = Passed, 0
		}
		blamed = append(blamed, run)
	}
	return blamed
}

// culprits returns the other tests that have failed in a step, if CTest says that its own has passed.
func (r Run) culprits() (names []string) {
	if r.Verdict != Failed {
		return nil
	}
	cases, _ := Read(r.Report) // the step's verdict stands in for what is damaged
	hasPassed := false
	for _, c := range cases {
		switch status := c.Attribute("status"); {
		case c.Name == r.Test && status != "run":
			return nil
		case c.Name == r.Test:
			hasPassed = true
		case status == "fail" && !slices.Contains(names, c.Name): // only CTest spells it so
			names = append(names, c.Name)
		}
	}
	if !hasPassed {
		return nil
	}
	return names
}
