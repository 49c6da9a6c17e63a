# Workers never helped, while the health was good

**Found by** independent trials of cloud services and of production use.

| Case | Cause | Fix |
| --- | --- | --- |
| A machine that takes over 80 s to start never joined. | It was replaced at a fixed timeout, without end. | The timeout doubles after each miss, and follows the latest start. The status names a late worker. |
| 40 of 400 sends failed at the worker with id 21. | The guide's certificate listed ids up to 20. Replacements use further ids, and nodes check no host name. | A node refuses to start if its certificate lacks its advertised host. The guide uses a wildcard. |
| `ebb scale 2` on three nodes with both roles exited with 0, and did nothing. | A coordinator's worker is never released. | The leader refuses it, and names the minimum. It also names the nodes that a fixed count lacks. |
| 300 pending pods caused 944 listings, or 1.6 GB, in 70 s. | Each start, also a repeated one, counted all pods for the disruption budget. | A listing serves every pod that it has seen, and there is at most one a second. |

**Rejected.** Reusing an overdue worker's id at once, which would keep ids small. With a fixed list of machines, the leader would then retry a broken one forever.

**Test.** `ProvisioningTest`, `CredentialsOptionTest`, `ScaleRefusalTest`, `KubernetesLauncherTest`.
