# An upload was taken to a link that was no quicker

**How it showed.** All builders had equal links of 12 or 20 Mbit/s. A step with a large output ran up to four times.

**The cause.** The builder that uploaded said that its link was slow. The idle ones said nothing, and so looked sound.

**The fix.** Each builder states its recent traffic. Before the leader takes an upload away, it has a builder that looks sound send padding, and times that. The step moves only if that link is four times quicker, or nothing moves at all.
Earlier uploads would not do as a measure: an idle builder has had none, and small ones say nothing of a link.

**Test.** `TestAStepIsTakenFromAFullUplinkOnceAnotherIsMeasuredToBeQuicker`. It replaces one that took the step on no evidence, and keeps that one's two timings.

**Cost.** From 256 KiB to 8 MiB of padding for each measurement, for a tenth of a link's time at most. It measures the way to the leader, and not that to the cache.
