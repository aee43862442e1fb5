# Some frames have no ending that keeps every promise

**Found by** models testing frames. A developer, a model, went through their expected failures. **Open.**

A request must be refused within 200 ms, or come whole within its limit. In each case below the gateway sees, up to the last moment for a refusal, just what it would see of a frame that must not be refused.
So no scheduler passes the test without a needless refusal elsewhere. Better forecasts only make the cases rarer.

| expected failure | what shows only later | what the gateway does |
|---|---|---|
| `KnownIssues.ASketchThatSlowsDownAfterAdmissionLeavesHolesWithNoFault` | Every holder hands back all work. | It sends the holes, with true events, as it must if they were slowed by a fault. |
| `KnownIssues.AnOutdatedViewWhoseSketchIsLateComesBlack` | No holder answers. | The same. To supersede the view would leave its stream with no picture within the limit. |
| `KnownIssues.AnOverloadedGatewayComposesTooLate` | Composing stalls for 400 ms. | It is late. To keep that time back would make every other frame's `timeout`s early. |
| `KnownIssues.AnUnseenLooksSketchThatProvesTooLargeIsRefusedLate` | The sketch compresses badly. | It refuses late, with a limit that will do. |
| `KnownIssues.ALinkThatNarrowsAfterAdmissionMakesARefusalLate` | The link narrows twentyfold. | The same. Time is promised only on a steady link. |

In three more, the link itself takes the time.

| expected failure | why |
|---|---|
| `KnownIssues.AHopelessSketchThatHasMissedItsRefusalIsRefusedLate` | The request needs all of the 200 ms to arrive. |
| `test_a_drag_of_requests_that_overfill_the_gateways_link_is_answered_in_time` | The last requests [arrive after their limits](request-time-not-counted.md). |
| `test_a_refusal_is_in_time_behind_a_picture` | WebSocket lets [no message pass one that has begun](refusal-behind-a-picture.md). |

## Those that may have a fix

| expected failure | state |
|---|---|
| `KnownIssues.HoldersThatAreAlwaysSlowerThanTheyReportGetEverySketchAdmitted` | [Six rules were tried](holes-on-a-very-slow-fleet.md), and refused too much. |
| `KnownIssues.AnUnseenLooksSketchThatCompressesWellButComesSlowlyIsRefusedNeedlessly` | A sketch is [drawn on trial](plain-pictures-refused-for-good.md). That cannot help one which comes after the last moment for a refusal. |
| `test_a_request_that_waited_unread_for_too_long_is_not_refused[True]` | The kernel's timestamps [were tried](pong-hides-a-requests-wait.md), and lose the request's time too. |
| `test_a_short_frame_that_meets_a_long_probe_of_the_link_is_not_refused` | A paced probe [was tried](long-probe-makes-holes.md), and measured too little. |
| `test_a_short_frame_is_drawn_beside_an_export_that_fills_the_gateways_link` | Pacing the holders [was tried](floors-wait-behind-detail.md), and got no more frames through. |
