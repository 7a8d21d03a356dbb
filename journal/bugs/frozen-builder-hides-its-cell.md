# One frozen builder hides its whole cell from another

**Found by** a tester of the core. It is open.

**How it shows.** A builder with a borrowed step is frozen, and the host of the step's home restarts. For up to 40 s the home sees no builder of that cell. With a short `no_builder_after`, a build fails with `no_builder`.

**Cause, as read.** A lender sends no census or offer until each of its builders has stated its loans again.

**A fix to try.** Send those at once, and bound the wait for a builder as the roll call does.

**Test.** `frozen_builder_hides_its_cell.py`, in `test/known`, is marked.
