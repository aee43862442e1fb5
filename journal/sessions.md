# Gateways' sessions

[The first design](recalls.md) counted acknowledgements by gateways' names, and let each gateway work out the holders that count from its own
copy of the catalog. Three bugs had one cause: those who wait for a gateway did not know which processes exist, or whom those ask.

Now each process writes both down before it serves. A revocation needs, for each session, its word or a majority of the list that it wrote.
While a change of that list is in doubt, the gateway needs half of each version, so it does not matter which one the others see.

| option | why not |
|---|---|
| Count draining holders until the grace period ends | It only moves the hole: a partition can last longer. |
| One list for the cluster, changed by a revocation | One dead gateway would freeze it, and it does nothing for two gateways with one name. |
| Refuse to start under a name that is in use | A dead predecessor cannot be told from one that is cut off, so no machine could be replaced. |
| End the predecessor by a revocation at every start | Each restart would need a majority of holders before the next deletion. The same boot, network and port prove it dead. |

A dead gateway's list never changes, and a fleet that is replaced bit by bit would leave no majority of it. So a gateway that drops or adds a holder
ends, 10 s later, the sessions that have not followed.

**Costs.** One write at each gateway's start, and one by each gateway when the holders change. A gateway without the catalog stops serving
when a holder is added, drained, or given up for lost. After a crash of its machine, revocations take 3.5 s for a moment. If a gateway and half of its witnesses are
destroyed together, revocations stay `unsettled` until the operator writes it off, where they used to go on after the grace period.

A gateway that a restore left off the record has a list that nobody knows. The holders of the restored catalog stand in
for it, and every gateway leaves its catalog's id with each holder, which stops those of another.
