# Behind a tunnel, one short stall made Python's next frame late

- **Found by.** The clients' tester, a model.
- **How it showed.** With six gateways behind a firewall, the frame after a stall of 0.55 s was `Late` on an idle cluster.
- **Cause.** The stalled gateway went to the end of the list, behind named addresses that could never answer. Each of those took a fifth of the limit.
- **Fix.** When an address that is only named, and has never answered, fails too, all such go behind those that were given or have answered.
- **Cost.** A frame may still lose a fifth of its limit to the first of them. With two gateways stalled, the first can be tried once more than before.
- **Test.** `test_python_failover.py`: `test_addresses_that_never_answer_do_not_keep_the_one_that_does_behind_them`.
