# A dashboard that many tabs can use

## The problem

Trying the dashboard in a browser found what its tests had passed. With six live logs open, every tab froze: each log held a connection, and a
browser opens six to one host. Each refresh replaced whole sections, and with them the scroll position and the selection. A stopped leader left "Healthy" on the page.

## Live logs

Only the last option was built. The others were ruled out by reasoning.

| option | verdict |
| --- | --- |
| HTTP/2 | Browsers speak it only over TLS, so each user would have to trust a certificate. |
| A WebSocket for each tab | It escapes the limit, but is a second protocol with its own guards, for one page. |
| Each poll asks the leader for the log from an offset | The leader evaluates the whole build to find the step, at each poll. |
| **Short polls, answered from one follower in the dashboard** | Chosen. A follower holds one stream to the leader for all tabs, and ends 15 s after the last poll. |

The price is up to 0.4 s of delay. A follower also turns the log into plain text, so the page and its plain link have one cleaner between them.

## What tabs cost the leader

Every other question goes through a cache in the dashboard, which also joins callers who ask at once. An answer that needs an evaluation serves for ten
times as long as it took. A step's result is asked for only when its log's state or its build's changes.

One scheduler, and a build of 40,000 steps of which two ran. A program made the requests of so many visible tabs on the build's page, for 18 s.
One run each, side by side on a busy machine of 32 cores.

| the leader's CPU, ms | no tab | 1 tab | 30 tabs |
| --- | --- | --- | --- |
| each tab asks (f08a7e6) | 280 | 400 | 2,310 |
| tabs share answers (e2ecb96) | 240 | 390 | 640 |

Thirty tabs still cost more than one. One tab asks for the timeline every 6 s, and thirty at different moments have it fetched whenever it expires.
Different users run different dashboards, and share only the leader's snapshot of the nodes.

Opening that page in headless Chromium took 0.2 s until the timeline was drawn, and searching it 0.4 s from the first key.

## Changing a page in place

Saving and restoring the scroll position would not have kept a selection. So a refresh now edits the nodes that differ, and matches rows by id. That is
50 lines. A library such as idiomorph does the same, but would be checked in as a copy, since the pages have no build step. A log only ever gains text.

## "Timings were lost"

A finished build's timeline is its recording, plus any step whose entry is newer than the build and which the recording lacks. The false warning
came from a step that the build never waited for: another build recorded the step after this one was accepted, and this one then hit it.
The stored timings now say whether one leader saw the whole build, and then nothing is added. Timings that earlier versions stored cannot say, and still give the warning.

## A conflict's name and build

The ledger knows no step's name. Finding it later would mean evaluating builds until one has the id, and builds are forgotten while conflicts are not.
So the result of a repeated run carries the name, the build and the time, and a conflict keeps them. First runs carry nothing more.

## What the screenshots showed

At 400 px, the list of builds had its state column out of sight. With the bucket gone, no cache node could store anything, and the warning was only yellow.
A running step's page said "waiting" for its first second, because it was drawn before its follower had heard from the leader.
