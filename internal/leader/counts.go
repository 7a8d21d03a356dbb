package leader

// Counts are amounts of the work that fills a leader's loop.
type Counts struct {
	// Evaluations are those that it ordered. Own ones went to its own scheduler,
	// and Repeated ones were of a build that it had assigned before.
	Evaluations, OwnEvaluations, RepeatedEvaluations int
}

// TakeCounts returns the work since the last call.
func (l *Leader) TakeCounts() Counts {
	counts := l.counts
	l.counts = Counts{}
	return counts
}
