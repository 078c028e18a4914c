# two-clusters-one-id: a caller with two clusters' gateways commits one id in both

**Fixed,** by refusing the callers that name no cluster. Found by a model that read the documents. It is what remains of [two-clusters](two-clusters.md).

**How it showed.** A plain caller sent no `Sluice-Cluster`, and retried an id through another cluster's gateway.

**Why no gateway can tell.** The second cluster gets the very bytes that a sound caller of its own would send, and the clusters do not know of each other. So it can refuse this caller only by refusing every caller that names no cluster.

**Why no fix is possible while such callers are served.** Take two histories. In one, a caller commits `invoice/17` in cluster A, and then sends it to cluster B. In the other, A does not exist. B has the same state and gets the same bytes in both, so it answers alike.
The manual's own `curl` example must commit in the second, and so B commits in the first. A required header would not help a caller that copies the name from whichever gateway answers.

**What was considered.** To require the header away from loopback would stop every remote caller of 0.3.0, and gain little. There a gateway needs a token unless it is `--insecure`, and a token serves a second cluster only if its operator has put it in both files.

**An attempt for the SDKs,** in c1344062. A client stays with the first cluster that it meets, but a new process with the same list may meet the other. So the Go client was made to ask every gateway, and to start only once most had named one cluster. Two processes then never choose differently.
It refused a list with a gateway of each cluster, before any effect. But it also refused to start with two gateways of one cluster while one was down, which 0.3.0 does, and it was taken back.
No rule does better: a silent gateway may be of either cluster, so a client that starts without it can be wrong. One that only compares the gateways which answer would catch most such lists, and was not built. Neither helps a plain caller.

**Fix.** Those callers are no longer served, outside `sluice dev`: [callers](../callers.md#which-cluster-a-caller-means) has the rule and its options.

**Tests.** The script `connectors/two_clusters_one_id.py`, `TestANewCallerThatNamesItsClusterIsServedByNoOther` and `TestATokenServesOnlyTheClusterThatItNames`.
