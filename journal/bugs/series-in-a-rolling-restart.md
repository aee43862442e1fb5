# A series failed though a gateway was always up

- **Found by.** A model testing the numbers.
- **How it showed.** It ended at the second restart of two gateways. With one URL it ended at the first.
- **Cause.** Each gateway got one try, however long the call. Neither client asked for the others before its first call.
- **Fix.** Both learn the gateways first, and try all again if one has worked on the call. They give up after four
  rounds without a result, so that a call which kills gateways ends.
- **Cost.** One round trip before a command's reduction.
- **Test.** `tests/cluster/test_long_series.py`.
