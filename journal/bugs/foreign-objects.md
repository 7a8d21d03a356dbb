# Collection deleted objects of the bucket's owner

**How it showed.** An object `blobs/DIGEST` under a new cluster's prefix was gone after the retention time.

**Cause.** The first bucket format kept blobs under that name, and collection swept them all.

**Fix.** It deletes only the cluster's own folders. Nothing tells an old blob from another store's object, and a released upgrade has overwritten the sign of the old format. `TestCollectionOnSeaweedFS` shows it.

**Cost.** After an upgrade from that format, the operator deletes the old objects.
