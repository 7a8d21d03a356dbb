# A chosen test waits for every custom command

**Found by** an auditor of the manual's caveats. It is open.

**How it shows.** Beside a slow command that it does not need, `quarry test -R` gave no verdict in 45 s.

**Cause, as read.** Each chosen test is given all custom commands, since any may change a file that it reads.

**A fix to try.** Run it at once, and again only if it has looked at such a file.

**Test.** `chosen-test-waits-for-an-unrelated-command.sh`, in `test/known`, is marked.
