# A later release's field failed another user's build, or was dropped from a result

**Found by.** A reviewer of the design, on a trial release.

**How it showed.** A new client's step had one more field of handling. An old builder refused the command, and an old client's build that shared the step failed too. By reading: an old leader recorded a new builder's result without its new fields.

**Cause.** Handling is outside the identity, and a lease carried that of the first build. Nothing looked at a result's unknown fields.

**Fix.** A builder drops the handling, which it never used. A leader that does not know all of a want's handling fails that build alone, and says why. A result that the cluster's protocol cannot hold is the builder's fault, so the step runs again.
`TestHandlingOfALaterReleaseFailsOnlyTheBuildThatHasIt`, `TestABuilderPassesOverHandlingOfALaterRelease` and `TestAResultIsNotRecordedWithoutAFieldOfALaterRelease` show it.
Any other field is part of the identity, so it reaches only builds that have it. `TestEachFieldOfACommandIsKnownToTheLastReleasesBuilders` fails when one is added.

**What failed.** Taking the handling out of the lease: the simulator's judge reads a step's declared memory there. This release adds no field, so 0.8's builders need nothing.

**Cost.** Each result is encoded once more, outside the leader's loop. Not measured.
