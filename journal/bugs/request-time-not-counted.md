# On a full link, the time that a request took to come was not counted

**Found by** the audit's `trickle` scenario, a model's.

**How it showed.** On a gateway's link of 10 Mbit/s, a frame with a limit of 2 s and 1,024 transfer points came after 2.7 s.

**Cause.** A stream's request was timed from its last byte, less its time on the client's link. Beside 18 holders' answers it gets a nineteenth of the gateway's link, so 40 kB take 0.6 s.

**Fix.** It is timed from its first bytes, as a POST is.

**Test.** `test_the_time_that_a_request_takes_to_come_counts_against_its_limit`

**Still open.** In a drag such requests queue behind each other, and the gateway sees even the first bytes late. `trickle` fails for that.

- No gateway can serve a drag that outruns the link for longer than its limit. In `test_a_drag_of_requests_that_overfill_the_gateways_link_is_answered_in_time` the last request
  is behind 1.8 MB, which is 1.4 s of the link, and is due after 0.3 s. Until it has come, the gateway does not know its `seq`. A client has to wait for each request to leave before it sends the next.
- `trickle`'s drags are shorter, and would fit if requests passed holders' answers. To stop reading from holders would do that under the injected cap, where bytes wait in the gateway's
  own socket. On a real link it would free nothing until their windows had filled, and it would let one user's requests take the link from others' frames, so it was not built.
  A cure needs holders to send at a rate that the gateway grants.
- In `8101 trickle`, twelve such requests left 20 ms apart, which is 16 Mbit/s, and the last ones ended after 4 s. Such a drag also jams the link with its floors, so other users' floors come late or not at all.
  Their `timeout`s then end up to 550 ms before the limit.
