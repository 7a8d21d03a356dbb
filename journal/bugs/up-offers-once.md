# `quarry up` offered its permit only once

**How it showed.** By reading, and then with a scheduler that was ready, and then not for 11 s, as on a starved machine. `quarry up` waited for a leader for ever.

**Cause.** An offer gives up 10 s after the schedulers were first ready. A command then tells the operator what to do. `quarry up` dropped that error, although it still had its permit.

**Fix.** It makes a new offer.

**Test.** `TestOfferThatWasCutShortIsMadeAgain`.

**Cost.** None.
