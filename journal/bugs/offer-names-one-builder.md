# A step waits beside an idle builder of another cell

**Found by** a tester of the core. It is open.

**How it shows.** A link that needs much memory waits at home, while another cell's large builder is idle.

**Cause, as read.** A cell's offer describes only its builder with the most free slots, which has little memory.

**A fix to try.** Offer each size of free room that no other holds.

**Test.** `step_waits_beside_idle_builder_of_another_cell.py`, in `test/known`, is marked.
