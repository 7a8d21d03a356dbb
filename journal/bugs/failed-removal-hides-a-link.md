# A failed removal hid a link to an input

**Closed.** A guarded builder joins the names, and an unguarded one [trusts no removal](../running-steps.md#the-reruns-that-are-left). `TestAFailedRemovalHidesNoLink` has the last case. The rest of this report tells how things stood before.

**How it showed.** The workspace step `rmdir a; ln a b; cp b a; cat a >out`, where `a` is an input file, recorded an empty `out`.

**Found by.** A tester of [the fix for links to inputs](links-to-inputs.md). No release had the faulty check.

**Cause.** A link to a path that the step had removed was taken for one to a new file. But the tracer reports calls that fail too.

**Fix.** A removal counts only if it was no `rmdir`, and the run left a new file in the place of an input of that last name. A copied-up file that is left with several names repeats the step in any case.

**Tests.** `TestAFailedRemovalHidesNoLink` and two cases of `TestAnInputAndItsLinkAreOneFile` fail without the fix.

**Cost.** A step that replaces an input, links the new file and then removes it runs twice. An observed step that changes an input and makes a link has its files looked at once more, which is unmeasured.
A translated build of 12 steps with one linking edge has 13 executions, as before.

## Still open

The names stay apart if an `unlink` of the input fails, the step links it and removes the link, and it then does replace an input of that last name.
Such a run leaves the same report and files as one whose first `unlink` succeeded: the tracer sees no results, and reports each access once.
Distrusting every removal closes this, but that was the first form of the check, and it ran every translated edge after a link twice.
`TestAFailedRemovalHidesNoLinkToAnInputThatIsReplacedLater` shows it.
