package evaluator

// AddWants stands for other builds that want so many more steps.
func (l *Library) AddWants(steps int64) { l.wanted.Add(steps) }
