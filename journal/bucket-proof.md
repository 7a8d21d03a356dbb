# Proving a bucket at the start, and what minio-go leaves to its caller

## The problem

With the URL `https://BUCKET.HOST/PREFIX`, Quarry took `PREFIX` for the bucket. The server took the whole path for a key, so writes and reads worked. A listing became a GET of the key `PREFIX/`, and its `NoSuchKey` passed for an empty list.
Two periods later no node could find a blob, and `status` was clean. The start had tried one HEAD and one PUT, and nothing else.

## The form of the URL

| option | verdict |
| --- | --- |
| Refuse by the host's name | Only Amazon's names can be recognised. |
| Try one form, and then the other | A guess, which could write to a bucket that nobody named. |
| **Take Amazon's names apart, and prove every bucket by use** | Chosen. On any other host the listing fails, and the error gives the form to use. |

The objects' keys are the same in both forms, so a cluster that ran with the wrong one finds all its blobs again. `quarry up` allows that change of URL.

## The proof

One object with a random name is written, listed, read by a range, measured, deleted and asked for again, by the store's own calls. That is 8 requests a start. A kill in between leaves 26 bytes.

`GetBucketVersioning` needs a right that the manual never asked for. So where it is refused, the version id in the answer to the write decides. That id alone would not do, since a server may give one to every object.
The same answer names a lifecycle rule that will expire the object. The object first lay in `probes/`, and on MinIO a rule for `periods/` alone then passed. It now lies in `periods/probes/`, where a policy for the blobs covers it too.

## What the library does, by its source (7.4.1)

| it | so |
| --- | --- |
| makes `NoSuchKey` of any 404, whoever sent it | A 404 without S3's XML is an error. A HEAD has no body, so a reader's miss rests on a GET or a listing in each generation. An uploader's is not: it only sends the blob again. |
| decodes any XML or HTML with status 200 as an empty listing | The root element is checked. |
| takes any 200 for a finished write | A write needs an ETag. |
| gives the size -1 for an answer without a length, which was our "missing" | That is an error. |
| chooses Amazon's host by the region | The region in the host now comes before `AWS_REGION` and the default. The host is still the dual-stack one. |
| repeats 408, 499, 520 and ten codes, such as `400 RequestTimeout` | The throttle has the same lists, but for `ExpiredToken`. |
| passes over `InvalidArgument` for a key of a bulk deletion | The proof looks whether the object is gone. |
| asks for keys under a lock that every request needs, and runs a `credential_process` there with no timeout | Keys are renewed beside the requests, at half their time. |
| splits that command at blanks, and refuses one word | Quarry finds and runs it, with quotes. |

The check of the `format` object had a gap of its own: if the object seemed absent, it was written again, and that counted as having been shown. It is now asked for again.

Rejected for the keys: Amazon's SDK, which is a large dependency and by default asks the metadata service; and `sh -c`, which would give `&` and `$` in existing profiles a new meaning.
A timeout around the library's call would leave each hung process behind.

A first proof looked for the object in a listing with a delimiter. The store never does that: it lists folders so, and objects without one. The proof now has a folder of its own, and makes just those two listings.

## What a miss costs

The first confirmation of a miss asked every generation twice. A build whose 4,000 outputs had been collected, with nine folders and 60 ms a request, then gave no answer in 240 s. The evaluator's second look before a rerun had doubled the questions too.
The first guess, that the check of `format` was to blame, was wrong: that is one request a batch.

| option | requests for each miss, with nine folders |
| --- | --- |
| The last release, which believed a HEAD | 10 |
| A HEAD, and then a GET, in each | 20 |
| Believe the HEADs after one check of `format` | 10, but a proxy's stray 404 is a miss again |
| **A HEAD in the two likely generations, and then only a GET in each** | 12, and 10 for a read, which needs no HEAD |
| **And for 125 misses or more, list each folder first** | 2, and a page for each 1,000 objects |

A listing is given up after 8 keys for each miss, so a large folder costs under 1% more requests than before, and is then asked by GETs. Only a listing that reached its end rules a blob out.
The GET now gives the size too. Before, a HEAD followed it, so a proxy that lost only the HEADs of blobs still made them missing.

## What is left

An answer that breaks off four times at the same byte still counts as a damaged object, since some servers tell of a failed checksum in no other way. The blob is then made or sent again.

A bucket with suspended versioning keeps a delete marker for each object, and MinIO goes on listing a folder that holds only those. Each miss then asks every collected period. The manual asks for a rule that removes the markers.

The proof also refuses a stand-in that knows only PUT, GET and HEAD. Its listing says `NoSuchKey`, just as a bucket named by the host does, and such a store loses blobs after two periods.
So an older test of `503 SlowDown` no longer starts. With listings, ranges and deletion added to its stand-in, and the same limits, 3,000 files took 3,975 PUTs of the 10,000 allowed.

A node that restarts while its bucket is past a quota cannot write the object, and so neither starts nor collects until the quota is raised. That was read, not run.

Tried on MinIO: a plain, a versioned, a suspended, an expiring and an absent bucket, and one named by the host, also after the last release had used it. The suite runs SeaweedFS. Amazon's hosts are tested only through a fake transport.

## Mock buckets that cannot list

Two older scenarios, of a bucket that asks for fewer requests and of a new signing key on a bucket, use a mock that answers a listing with `NoSuchKey`, and can neither serve a range nor delete. That is the very answer which lost outputs, so the proof refuses it, and the scenarios cannot start.
With those three calls added to the mock, and nothing else changed, both pass. `TestABucketThatAsksForLessIsNotSentMore` covers the first in the suite. Its bound is 3,750 requests, where the scenario allows 10,000.
The second demands that a node which has served a bucket refuses to start without one, after a new key. The rows "a bucket left out" and "a released bucket, left out" in `cache/node/owner_test.go` demand that very refusal.
No product can pass these two and also refuse a bucket that is named by the host, since the listings of both get the same answer.
