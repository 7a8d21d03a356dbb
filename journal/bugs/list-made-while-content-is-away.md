# A pin's list left out content that was only away

**How it showed.** A backup of 0.8's was restored, and the cache's directories came one by one. A retention time later, up to 26 of 80 pinned files were deleted, and no pin was `lost`. Lists of pins had caused this.

**Found by.** A tester of the operator's tools.

**Cause.** Such a pin gets its list once the build can be followed and its final outputs are there. A list leaves out what is gone by then.

**Fix.** Beside the list, a pin stores the trees that were not whole. Each renewal keeps what there is of those, and a cache node that arrives is searched for them. They make no pin lost.

**Rejected.** Calling such a list partial. A failed build often has collected hits, and its pin would be evaluated for ever.

**Cost.** A look for each of those trees at each renewal. What comes late does not count in the pin's size.

**Test.** `TestAPinKeepsWhatWasOnlyAwayAtItsSurvey`.
