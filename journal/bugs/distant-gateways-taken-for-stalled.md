# From far away, healthy gateways were taken for stalled

- **Found by.** The clients' tester, a model.
- **How it showed.** At 150 ms, a second URL turned frames into refusals. On 5 Mbit/s, `dlvr render` gave up measuring
  its link, and was late.
- **Cause.** A fifth of the limit had to cover the connection's round trips and slow start. The second gateway, asked
  for less time, refused, and that won.
- **Fix.** Patience counts beyond the round trips, which TCP's connection shows. A refusal for want of time or room
  waits up to 2 s for the gateways that were asked before.
- **Cost.** A gateway that drops packets costs up to 400 ms of a limit under 2 s. Behind a tunnel the round trip is
  hidden, so a second gateway may still be asked in vain.
- **Test.** `tests/cluster/test_passing_over.py`: `test_a_second_gateways_refusal_does_not_beat_the_first_ones_frame`
  and `test_a_distant_link_is_measured`.
