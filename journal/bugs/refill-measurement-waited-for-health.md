# The refill measurement waited for a healthy cluster

`test/measure/refill` piped `lamina status` into `jq` with `pipefail`. That command exits with an error for any problem of the cluster, so the script's refill ended only when the cluster was healthy, and never while it had an unrelated problem. With nine small nodes, all ranges had three replicas 2.5 s after the first page, and the script reported 8.6 s.

It now ignores that exit status, and prints the end of the generator's log if the generator exits. The error could only lower the rates in [shipped-tables.md](../shipped-tables.md), whose refills outlasted the 10 s for which this cluster was unhealthy.
