# A stopping feed did not save its last cursor

**Found by** a model that followed the guide with a real broker. No release had it.

**Symptom.** With Kafka or a webhook:

- Repeated runs with `--until now` on idle tables never advanced the saved cursor, so the retention could overtake it.
- After a table's deletion the feed reported "stopped at cursor X". `--replace-cursor X` then had no effect, because the saved cursor was an earlier one.

**Cause.** Both sinks save a cursor without transactions only every 5 s, and `Close` saved none.

**Fix.** `Close` saves it. A webhook that stops inside a batch can still have saved a later cursor than its error names. The next start logs that one.

**Found with it.**

| Fault | Fix |
|---|---|
| After a failed second `Acquire`, the webhook's `Close` saved an empty cursor, so a restart would have used `--from`. Only a test reached this | `Close` compares with the cursor of the last `Acquire` |
| Of two first instances, one could read no state, then see the other's messages, and exit with "has no cursor" | It reads the offsets before the state |
| `--replace-cursor` with an earlier `--from` appended an `--output` file's lines again. A restart before the first of them would have continued after the old last line | It is refused |

**Tests.** `TestCloseSavesAnIdleCursor`, `TestCloseAfterAFailedAcquireKeepsTheCursor`, `TestMessagesOfAConcurrentFirstInstanceAreNotRefused` and `TestOutputRefusesAReplacementThatWouldRepeatItsLines` in `internal/follower`.
