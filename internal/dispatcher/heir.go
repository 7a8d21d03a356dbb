package dispatcher

// A build that supersedes another often needs the same steps, and has yet to say so when the other ends.

// Bequeath has a build's running steps outlast it, until its heir has stated its first wants.
func (bd *board) Bequeath(buildID, heirID string) { bd.builds[buildID].heir = bd.builds[heirID] }

// keepForHeir spares a step of b that has lost its last waiter, if b's heir may yet want it.
func (b *build) keepForHeir(t *task) bool {
	heir := b.heir
	for heir != nil && heir.heir != nil {
		heir = heir.heir
	}
	if heir == nil || heir.rested || heir.dropped || t.state != running {
		return false
	}
	heir.legacy = append(heir.legacy, t)
	return true
}

// Rested says that a build has stated all the wants that it can for now.
func (bd *board) Rested(buildID string) {
	if b := bd.builds[buildID]; b != nil {
		bd.renounce(b)
	}
}

func (bd *board) renounce(b *build) {
	legacy := b.legacy
	b.rested, b.legacy = true, nil
	for _, t := range legacy {
		bd.release(b, t)
	}
}

// release stops a step that b needs no longer, unless another build does, or soon may.
func (bd *board) release(b *build, t *task) {
	if t.state == ended {
		return
	}
	if t.passOn(b); t.needed == 0 && !b.keepForHeir(t) && !bd.keepForUnheard(t) {
		bd.end(t)
	}
	for _, a := range t.attempts {
		if a.owner == b {
			bd.tellOwner(a, t.keenest())
		}
	}
	bd.requireAnew(t)
}
