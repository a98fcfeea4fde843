# Log writes were not synced where the kernel ignores `RWF_DSYNC`

Found by a model that read gVisor's source. It was not run there.

**Symptom.** Under gVisor, a store node would acknowledge commit log and Raft writes that a power loss can undo.

**Cause.** An asynchronous write was durable only through `RWF_DSYNC` in its control block. gVisor accepts `O_DIRECT` and `io_submit`, but treats that field as padding, and returns no error.

**Fix.** A log file that uses direct I/O is reopened with `O_DSYNC`, through `/proc/self/fd`, because `F_SETFL` ignores that flag. If that fails, the file keeps the page cache and `fdatasync`.

**Test.** `TestDirectWritesAreDurableThroughTheDescriptor`. It replaces the test of the per-write flag.

## XFS refused nearly every asynchronous write

XFS answers `RWF_NOWAIT` with `EAGAIN` if it has to update the file's time stamp. In a cluster at 500 calls a second, 1,269 of 1,289 commit log writes were repeated on a goroutine, against 18 of 982 on ext4. Nothing showed it. The flag is now omitted on XFS, and `lamina_loop_blocking_writes_total` counts such writes.

`LogFile` alone on XFS, 600 writes 4 ms apart, three alternating runs:

| | Refused | CPU per write, new file (µs) | Recycled file |
|---|---|---|---|
| With `RWF_NOWAIT` | 582 to 599 | 562, 609, 698 | 370, 653, 378 |
| Without | 0 | 362, 359, 413 | 343, 367, 361 |
