package shard

// preview passes the hint to a build that has nothing else to do. While there is a line, the build would wait anyway.
func (s *Shard) preview(p Preview) {
	if b := s.builds[p.Build]; b != nil && b.evaluation != nil && b.evaluation.resting && len(s.line.waiting) == 0 {
		e := b.evaluation
		e.news.Previews = append(e.news.Previews, p.Preview)
		s.wake(e)
	}
}
