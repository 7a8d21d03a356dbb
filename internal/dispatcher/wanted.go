package dispatcher

// A build's wants are a set: to state one again changes nothing. Owners do so whenever an evaluation or a stream begins
// anew, and need not say that they might.

// A taskSet has one bit for each task, by its serial. A build mostly wants tasks that were made at about the same time,
// so few pages hold them. No serial is used twice, so a task that ends need not leave the sets of its builds.
type taskSet struct {
	pages map[uint64]*taskPage
	// The page of the latest call, which is mostly that of the next.
	latest       *taskPage
	latestNumber uint64
}

const tasksPerPage = 256

type taskPage [tasksPerPage / 64]uint64

// find returns the word of t's bit, or nil if no page has it.
func (s *taskSet) find(t *task) (word *uint64, bit uint64) {
	if number := t.serial / tasksPerPage; s.latest == nil || s.latestNumber != number {
		if s.latest, s.latestNumber = s.pages[number], number; s.latest == nil {
			return nil, 0
		}
	}
	return &s.latest[t.serial%tasksPerPage/64], 1 << (t.serial % 64)
}

func (s *taskSet) has(t *task) bool {
	word, bit := s.find(t)
	return word != nil && *word&bit != 0
}

// add reports whether t is new to the set.
func (s *taskSet) add(t *task) bool {
	word, bit := s.find(t)
	if word == nil {
		if s.pages == nil {
			s.pages = map[uint64]*taskPage{}
		}
		s.pages[t.serial/tasksPerPage] = new(taskPage)
		word, bit = s.find(t)
	}
	isNew := *word&bit == 0
	*word |= bit
	return isNew
}

func (s *taskSet) remove(t *task) {
	if word, bit := s.find(t); word != nil {
		if *word &^= bit; *s.latest == (taskPage{}) {
			delete(s.pages, s.latestNumber)
			s.latest = nil
		}
	}
}

// isWantedBy takes a task that has not ended.
func (t *task) isWantedBy(b *build) bool { return b.wanted.has(t) }
