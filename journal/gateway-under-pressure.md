# A gateway under pressure

## The problem

On 480 machines one answer in 170 was late, and as many were refused. A tester then showed the same on one machine, in scenes with HTTPS, true round trips, drags and pictures of 1024x1024.
Two rounds of one rule for each bug had not ended it. The causes were of four kinds: the loop did work that grows with the data, it judged holders before it had read them, it took its own stalls for narrow links, and it shed nothing when it was short of processor time.

## What is built

| part | where | what it replaced |
|---|---|---|
| Plans are made on workers, from a snapshot, and their tasks are written there too. | `schedule/planning`, `pass_chooser`, `plan_queue` | Planning on the loop |
| The outlet's slots are worked out once after each change. | `delivery/outlet` | A walk over all slots for each question |
| Holders are judged by the time up to which all has been read. A marker goes through each I/O thread every tick, and comes back once its sockets are empty. | `FleetModel::heard_until`, `Endpoint::when_all_is_read` | A pause of 30 ms in doubting after a gap |
| A sample of a link that spans the gateway's own stall is only a lower bound. | `api/stall_meter` | |
| A full loop sheds finer passes and the views within drags. | `Delivery::is_overloaded` | The rule that refused for the loop's lag |
| Admission books the encoder. | `delivery/encoder_model` | The wait for others, counted as a cost of each megapixel |
| A picture is one write, and after a stall the kernel takes all of it. | `api/stream_writer`, `Caller::begin_send` | 64 kB for each turn of the loop |
