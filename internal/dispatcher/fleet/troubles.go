package fleet

import "github.com/quarrylabs/quarry/internal/message"

// Several rules keep work from a builder that is in some trouble. Each does so only while enough builders of the whole
// farm are free of it, and one of those is as large. This file counts them for all those rules.

// faulty are the troubles that keep a builder from standing in for a slow or a starved one.
const faulty = message.Impaired | message.Suspect | message.Starved

func (b *Builder[B, P]) troubles() message.Troubles {
	when := func(holds bool, trouble message.Troubles) message.Troubles {
		if holds {
			return trouble
		}
		return 0
	}
	return when(b.Impaired(), message.Impaired) | when(b.Suspect(), message.Suspect) | when(b.starved, message.Starved) |
		when(b.punctuality.outlier, message.Outlier) | when(b.Sidelined(), message.Sidelined)
}

// freeOf returns how many members, in all cells, have none of some troubles, and the slots of the largest of those.
// It leaves out one builder, unless that is nil.
func (p *Pool[B, P]) freeOf(troubles message.Troubles, except *Builder[B, P]) (builders, widest int) {
	builders, widest = countElsewhere(p.Elsewhere, func(g *Group) bool { return g.Troubles&troubles == 0 })
	for _, b := range p.Members {
		if b != except && b.troubles()&troubles == 0 {
			builders, widest = builders+1, max(widest, b.Slots)
		}
	}
	return builders, widest
}
