# A pinned directory that the bucket cannot read stops collection

Open. Found by a tester of the core. Release 0.8 took such an object for gone, and went on.

**How it shows.** The server lists the only copy of a pinned directory, and fails each read of it. Nothing is collected any more. `pins` and `status` name the pin, and nothing is lost.

**Cause.** Unreadable is not gone, and nobody can say what lies below that directory. So the horizon stays at the pin's last renewal, and a bucket is collected only up to one horizon.

The same happens if the list of what a pinned build holds cannot be read.

**A fix that was undone.** The leader noted the periods of each pin's last complete renewal. When it could not name a pin's blobs, it had those folders kept whole, and all else collected.

That lost data, as a tester of the fix showed in 6 of 6 runs. The wrong guess was that those folders still have all of the pin's blobs. A round that can name the blobs deletes an old copy once there is a good one in a later folder, and spares that one only by its digest. If the next round could not name them, the later folder went, with the only copy of a sound file. One second in which the directory could not be read was enough. This bug loses nothing, so it is the lesser one.

**Not tried.** Keep an overdue pin's folders whole in every round, or extend them to the present at each round that names its blobs. Either must allow for folders that an earlier leader has thinned. Field 3 of `PinnedBlobs` carried the periods, and is reserved.

**Tests.** `TestAPinnedDirectoryThatCannotBeReadHoldsUpNoLaterContent` and `TestAPinnedBuildWhoseListCannotBeReadHoldsUpNoLaterContent` are expected to fail.
