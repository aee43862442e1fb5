# A gateway that woke late answered a deleted dataset's frame with a 503, after half of its limit

- **Found by.** The run of the cluster tests under AddressSanitizer. The release build does the same if the request has waited 200 ms.
- **How it showed.** `test_requests_that_await_a_gateway_meet_what_it_has_missed` got `no_time` for `no_such_dataset`. The gateway was cut off from the catalog.
- **Cause.** Before it denies a dataset, a gateway calls the catalog's members, and goes on without them if most are silent. That call had to end 130 ms after the
  request's arrival. A gateway that had stalled was past that, so it called nobody, and waited for the catalog instead.
- **Fix.** For a frame that is patient enough to wait at all, the members' time counts from the call.
- **Test.** That test, with a wait of 0.3 s.
