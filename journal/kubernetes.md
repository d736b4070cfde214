# Manifests for Kubernetes, and a dashboard for Grafana

**Summary.** Each site is one StatefulSet, with TLS on. The probes run the store's own binary. A member's note of its cluster has a volume of its own.
An API server has accepted the manifests and Prometheus has answered the dashboard's queries, but neither a kubelet nor Grafana has been tried.

## Probes

We expected to point `httpGet` at `/readyz`. But under TLS every port demands a client certificate, a kubelet presents none, and the image holds nothing but the store.

| option | verdict |
| --- | --- |
| `tcpSocket` | It passes before a restarted node counts as a voter, so a rollout could stop two of a group's three. |
| A fourth port without TLS | It is another listener to secure, and `/readyz` names nodes and sites. |
| A shell and curl in the image | It adds an operating system to keep patched. |
| `shapeshift probe`, with the node's certificate | Chosen. It starts a process for each probe. |

## Volumes

The note is a second claim, since it must outlive the data volume. The restart token is in an `emptyDir` in memory. So a restarted container is warm, and a replaced pod counts as a reboot,
which waits if another of three voters is down. A `hostPath` would keep the token across pods, but the "restricted" Pod Security Standard forbids it.

## What was tried

- `TestTheKubernetesManifestsStartANodeThatPassesItsProbes` runs the first pod's arguments, environment, settings, certificates and probes, with other addresses.
- Two sites were applied with strict validation to kube-apiserver 1.34.3, in a namespace that enforces that standard. The controller manager made all 6 pods and 12 claims, with no warning.
- Prometheus scraped a lab of five nodes, and each of the dashboard's 27 queries returned series. `TestTheGrafanaDashboardUsesRealMetricsAndLabels` keeps the names true.

No container was started, so mounts and their permissions, DNS within and between clusters, rollouts and evictions are untried. So is the dashboard's appearance.
