package audit

import "github.com/quarrylabs/quarry/tools/chaos/record"

// foundDamage reports whether a cat was the first to miss a blob after all of its copies were harmed. Damage excuses
// nothing else: the next build must make the blob again, and one good copy must be enough.
func (h *history) foundDamage(cat record.Event) (unfound bool) {
	missed := func(e record.Event) bool { return e.Op == record.OpCat && e.Exit == record.ExitFailed }
	if !missed(cat) {
		return false
	}
	for _, e := range h.events {
		switch {
		case e.Subject != cat.Subject || !e.End.Before(cat.End):
		case e.Op == record.OpDamage && !e.Spared:
			unfound = true
		case missed(e):
			unfound = false
		}
	}
	return unfound
}
