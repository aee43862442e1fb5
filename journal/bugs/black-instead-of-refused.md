# A short frame came black, though there was time to refuse it

**Found by** the tester of the clients' record, a model.

**How it showed.** After stalls of the gateway that were over, about one POST in 70 with a limit of 100 ms came after 5 to 20 ms, with every block missing.

**Cause.** The margin for the loop's lag had moved its deadline to just after its arrival. Only a tick gave the verdict, and a holder's answer could end the frame first.

**Fix.** A frame whose time runs out before its verdict, with its floor unfinished, is refused wherever that is noticed.

**Test.** `AFloorWhoseTimeRunsOutBeforeItsVerdictIsRefused`
