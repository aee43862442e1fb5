# What 0.2.0 leaves behind stops repair and recovery

**Found by** the second operator tester, a model, before the release of 0.3.0.

| how it showed | cause | fix | test |
|---|---|---|---|
| A gateway that still ran 0.2.0 stayed director, even when retired, and nothing was repaired. | A take-over needed the director's count of the holders that it reaches, which 0.2.0 does not write. | It counts as reaching none. | `test_leftovers_of_0_2_0.py::test_an_upgraded_gateway_takes_repair_over_from_one_of_0_2_0` |
| After a back-up of 0.2.0 was restored beside a gateway with an empty disk, other bytes replaced a block that had one holder down. | Only a gateway's memory told that back-up from 0.2.0's own catalog. | [Receipts](../receipts.md) cover what 0.3.0 has saved. For the rest, the members that made the catalog from a back-up set `forgetful`, once. So that gateway also waits for the holders before it takes tokens. | `test_other_bytes_are_refused_after_a_restore_that_no_gateway_can_notice` |
| With long-gone holders in three groups, the director's own recovery failed every 6 s, for ever. | It asked for those holders even when it took only blocks with three copies or a receipt. A failure was always repeated. | It goes on without them, as an upload's search does. `unsure` stays, and it runs again only when more holders are up or drained. | `test_the_directors_recovery_goes_on_without_holders_that_are_long_gone` |
| `scripts/demo` beside a running demo of 0.2.0 said "Serving", and then failed on an unknown key. | `dlvr up` leaves running nodes alone. | It refuses gateways of another release, and names `dlvr down`. | `test_launch.py::test_up_refuses_a_cluster_that_runs_another_release` |

**Cost.** A new key under `stored/restored/`. A recovery that has stopped for absent holders waits for more to be up than at its last run, so one that replaces another does not start it.

**What is left.** Members set `forgetful` within about 0.1 s of their first quorum. A gateway would have to start and take an upload in that time to miss it.

**Not built.** Deposing any director that has published nothing: one that is slow to plan would be deposed for ever.

**Not a bug.** Holders whose disks were full at the upgrade served all their blocks and frames, through a restart, and converted their packs within a minute of getting room.
