# The status misdescribed dead nodes, hot tables and consumers (partly fixed)

**Found by** a model testing the store.

**Symptom.** A dead API node had only its address. Hot tables were ranked in catalog order. A dead consumer was "131 ms behind".

**Cause.** The report had no name for a silent node, no load for each table, and no age for a consumer's lag.

**Fix.** It gives a dead node's name and zone, [ranks tables and indexes by load](../cluster-status.md#attributing-load), and shows the time since a consumer's last read.

**Tests.** `TestDeadNodesAreListedWithoutFigures`, `TestTablesAndIndexesAreRankedByTheirLoad`, `TestTablesConsumersAndHotRangesHaveNames`.

**Still open.** Readers of a stream that share an access key [cannot be told apart](stopped-consumer-not-reported.md), so one that stops while another reads is not noticed.
