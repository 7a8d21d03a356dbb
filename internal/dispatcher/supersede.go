package dispatcher

// A build that supersedes another often needs the same steps, and has yet to say so when the other ends.

// Supersede has a build's running steps outlast it, until its successor has stated its first wants.
func (bd *board) Supersede(buildID, successorID string) {
	bd.builds[buildID].successor = bd.builds[successorID]
}

// keepForSuccessor spares a step of b that has lost its last waiter, if b's successor may yet want it.
func (b *build) keepForSuccessor(t *task) bool {
	successor := b.successor
	for successor != nil && successor.successor != nil {
		successor = successor.successor
	}
	if successor == nil || successor.wantsSent || successor.dropped || t.state != running {
		return false
	}
	successor.handedOver = append(successor.handedOver, t)
	return true
}

// Rested says that a build has stated all the wants that it can for now.
func (bd *board) Rested(buildID string) {
	if b := bd.builds[buildID]; b != nil {
		bd.releaseHandedOver(b)
	}
}

func (bd *board) releaseHandedOver(b *build) {
	handedOver := b.handedOver
	b.wantsSent, b.handedOver = true, nil
	for _, t := range handedOver {
		bd.release(b, t)
	}
}

// release stops a step that b needs no longer, unless another build does, or soon may.
func (bd *board) release(b *build, t *task) {
	if t.state == ended {
		return
	}
	if t.passOn(b); t.needed == 0 && !b.keepForSuccessor(t) && !bd.keepForPendingWants(t) {
		bd.end(t)
	}
	for _, a := range t.attempts {
		if a.owner == b {
			bd.tellOwner(a, t.topBuild())
		}
	}
	bd.requireAnew(t)
}
