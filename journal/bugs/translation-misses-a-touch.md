# A translated `make` does not notice a `touch`

**Found by** an audit of the manual's limits. It is open.

**How it shows.** A target among the sources was up to date at `quarry init`, and its source is touched later. On the disk, `make` makes it again. The build succeeds with the old target.

**Cause, as read.** Steps get [the order that `init` recorded](../translation-recorded-order.md), for as long as the files have the same bytes.

**A fix to try.** None is known that keeps hits, since a fresh clone's times are arbitrary too.

**Test.** `TestTranslatedMakeNoticesATouchAfterInit` is marked.
