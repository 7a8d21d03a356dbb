package leader

// protocolRaised ends every stream to an evaluator, and every epoch with the streams of its owners, peers and builders.
// So nothing that was agreed under one protocol lasts into the next. Like a failover, that starts no step again.
func (l *Leader) protocolRaised(protocol int) {
	if protocol <= l.protocol {
		return
	}
	founded := l.protocol == 0 // all its nodes have begun with this release
	l.protocol = protocol
	if l.heedFloor(); founded {
		return
	}
	for _, e := range l.evaluators {
		l.dismiss(e)
	}
	for number, c := range l.cells.all {
		if c.stream != nil {
			l.replace(number)
		}
	}
}
