# Python's upload failed beside silent gateways, though its own was well

- **Found by.** The clients' tester, a model.
- **How it showed.** Behind a tunnel and a firewall, or with two of three gateways paused, an upload raised `Unreachable` after 60 s. Each append lost 30 s.
- **Cause.** Blocks were dealt among all named gateways, and each silent one held a call for its whole timeout. Two in a row outlasted the upload's patience.
- **Fix.** Blocks go to gateways that have answered in the last 10 s. Those that have been quiet are asked in the background.
- **Cost.** One round trip before the first block, if there are several gateways. A block that is on its way to one that stalls still waits for its timeout.
- **Test.** `test_python_failover.py`: `test_an_upload_goes_on_beside_two_silent_gateways`.
