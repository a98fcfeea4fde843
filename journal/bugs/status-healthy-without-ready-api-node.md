# The status was healthy while no API node could serve

Found by a model testing the deployment. With the API nodes cut off from the store, every call failed at the load balancer. The status said HEALTHY, and no alert fired.

**Cause.** The status counted each API node that answered on its peer port as up, and no metric had a node's readiness. Only failed calls showed an outage, and a load balancer sends none to a node whose `/ready` fails.

**Fix.** Each API node runs the check behind `/ready` every second. After three failures in a row it reports itself as not ready, with the reason, and `lamina_api_ready` is 0. That is a warning while another node serves, and otherwise a problem. The critical alert `LaminaNoAPINode` also fires if no API node answers scrapes.

**Cost.** One read version a second for each API node.

**Tests.** `TestAPINodesCutOffFromTheStoreDoNotServe`, `TestReadinessMetricToleratesTwoFailedChecks`, `TestAlertsFireWhenExpected`.

**Still open.** While no API node reaches the store, `lamina_backup_lag_seconds` keeps its last value, and after a minute a warning wrongly says that there is no continuous backup. It has no test.
