# The FoundationDB adapter

The `kv` contract is modelled on FoundationDB, so most of it maps directly. Store time, read versions
and a few details did not. Figures are from FoundationDB 7.3.77, triple redundancy, `ssd` engine, 20
processes on one 32-core machine that had a load average of 65 to 145 from other work. They compare
options with each other and say nothing about capacity.

## Store time

Tokens must live ten minutes, and every node must derive the same token bucket from one version.
Killing all log processes for 5 s moved the version by 103 million in 9.6 s (the documentation says
90 s worth), so versions cannot be the clock.

| Option | Result |
|---|---|
| Read a clock key at every read version | Exact, but each call pays a second round trip, to the same three storage servers. |
| Cache the key on each node | Not built. A node with a stale copy would look for a token one bucket too early and charge twice. |
| Announce each step ahead (chosen) | Exact, with no read on the request path. |

The key holds its own commit version and two times. The new time takes effect 250,000 versions after
the commit, so a node that read the key at V knows the store time up to V + 250,000. Nodes poll every
100 ms, and read the key on demand after a jump. Across the outage above, store time moved 3.6 s.

`BenchmarkReadVersion`, 256 callers, `-cpu 4`, µs of wall time per call, three alternating 1 s runs:

| | Key read at every version | Step announced ahead |
|---|---|---|
| One request per caller | 135, 122, 131 | 36, 41, 39 |
| Callers share a request | 27, 29, 24 | 18, 16, 16 |

A node adds only the time since it first saw the current value, by its monotonic clock, and the step
conflicts with any other. So no interval counts twice. Steps are capped at 500 ms: adding a whole outage
would instantly age the tokens written just after it. Since time moves in steps, it can gain up to 1 s
on real time between two versions, which the token window's margin covers.

Wrong guess: that all nodes could compete for each step. With 40 clients, store time advanced 11.8 s in
15.0 s, because each new winner had started measuring one poll late. That would keep 24-hour streams for
31 hours. Now the others wait 1 s before they take over, and the same test gives 15.3 s in 15.0 s, which
is within one step.

## Wall time

The first adapter returned the local clock. Any API node may run a Time to Live sweep, so one fast
clock deleted items early. FoundationDB offers no clock of its own.

| Option | Result |
|---|---|
| Store a wall time with each store time step | Not built. One node commits step after step, and it may be the faulty one. |
| The earliest of all clocks | Not built. It is safe, but one slow clock among 40 stops expiry and backdates every stream record. |
| The median of the live clocks | Not enough. The first node to return from an outage is its own median, and several processes on one machine outvote the others. |
| The median by machine, or the earliest recent clock if fewer than three are live (chosen) | With clocks an hour off in seven arrangements, no client's wall time was ahead. |

A reader treats a sample as a lower bound and advances it by its own monotonic clock, so a delay can only
make wall time late. Each node polls ten times and commits once a second, off the request path.
That bound suits expiry only: [stream records](bugs/fdb-at-timestamp-skips-records.md) and the
[check of a write's date](bugs/fdb-clock-samples-stop-writes.md) use the machines that are seen to run.

## Read versions

FoundationDB's ratekeeper limits load only by rationing read versions. A writer that reused its node's
last commit version would save a round trip, but could not be throttled, so that was not built. Each
write attempt takes its own read version, and read-only calls share one. Priorities also apply only to
read versions, so a background commit first waits for one at batch priority. Cleanup commits get no
higher priority: the documentation discourages `priority_system_immediate` outside low-level tools.

## Assumptions checked

| Assumption | Finding | Consequence |
|---|---|---|
| A commit validates its read set | Not without writes: the client returns success without sending it. | Such a commit adds a write conflict on a key that nobody reads. |
| Any write can opt out of conflicts | The commit proxy always adds a conflict on a stamped key. | Opting out is a permission, and the conformance suite allows this conflict. |
| `commit_unknown_result` is the unknown outcome | Timeouts and cancellations are too, and may still commit later. | Only a short list of codes counts as "not committed". |
| An abort names keys | It gives merged ranges. | They are matched against the read set, omitting ambiguous keys. |
| The metadata version is ours | The whole cluster shares it, parallel tests included. | It only invalidates the cached copy of our own key. |
| Opening a bad cluster file fails | The error is deferred to the first read. | Opening reads one local special key. |
| A key may have 10,000 bytes | A stamped key of that size is refused, since its 4-byte offset counts. | A clean error. The table layer's stamped keys are far shorter. |

## Under faults

The `peak` workload ran for 40 s at 2,000 calls a second through two API nodes while a log server, a
commit proxy and a storage server were killed in turn. It saw 7,939 unknown attempts and no wrong answer.
