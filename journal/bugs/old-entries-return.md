# A restart of one builder brought the last release's entries back

**Found by.** A reviewer of the design, on a trial release.

**How it showed.** A cluster had the new protocol, one new builder and one old. While the new one restarted, builds hit the old behaviour's entries again, wrong ones included. The new builder then idled. A gateway served a platform's entries of any age.

**Cause.** A platform took the image with the most slots, and an image's entries lasted for ever.

**Fix.** The [floor](../floor-of-behaviour.md). `TestAPlatformNeverReturnsToTheLastReleasesEntries` shows it with the real 0.8, for steps, workspace steps and actions.

**Wrong guess.** A floor from a build's acceptance seemed enough. But a build from before the rise can be moved to an old builder after it, so such a build is now evaluated anew.

**What failed.** At first the floor also counted for `attest`, which then refused every earlier build. Only `quarry ninja` now asks for it, and the upgrade's test attests its pins.

**Cost.** One comparison for each hit that is not memoised. A platform that falls back on old builders runs every step again, each time.
