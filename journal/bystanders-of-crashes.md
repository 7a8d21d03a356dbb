# The guard against crashes can end a sound build

This is open.

**How it shows.** Three builds each crash one scheduler once, and are cancelled before they do so again. A fourth, sound build is at work in all three deaths. It fails with `limit_exceeded`.
Three crashes that no build causes, such as panics of the store on two bad disks, have the same effect. Kills and signals from outside never count. It was found by reading, and not seen with real processes.

**Cause.** The leader knows only which builds were at work. One that was in a single death is no suspect, since a busy cluster always has such builds. Deaths have no order or age, so a build that has survived its turn is not cleared.

**What a fix needs.** Deaths with a time, and a verdict only on one that fell in the build's own turn, with new builds held back for that turn.

**Test.** `TestABuildThatWasOnlyBesideThreeOthersCrashesGoesOn`.
