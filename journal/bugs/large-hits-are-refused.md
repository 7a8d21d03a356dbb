# Large builds that are all hits are refused for lack of slots

**Found by** a tester of the system's limits. It is open.

**How it shows.** With every slot taken, 43 of 60 builds of 500,000 hits got exit 75.

**Cause, as read.** The look for hits says no after 10 s, and that includes its wait among the questions.

**A fix to try.** Count only the evaluation, or accept the build until its first miss.

**Test.** `hits_are_refused_for_slots.py`, in `test/known`, is marked.
