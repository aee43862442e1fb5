# A deletion that was given up on destroys a new dataset of the same name

**Found by** the tester of data losses, a model, in 0.2.0.

**How it showed.** `dlvr dataset delete` failed over from a stalled gateway, and the dataset was loaded anew. The gateway woke, and deleted all copies of the new one. `token revoke` did the same.

**Cause.** The call named its target by name alone, and the gateway looked the name up whenever it got round to the call. `drain`, `retire` and `token create` had the same mistake.

**Fix.** The commands call twice. The first call, with `as_of=0`, changes nothing and learns the catalog's revision. The second acts only on a record that is no newer, so every copy of it is harmless.
A plain call is dropped if its connection has closed by the time of the change. Because the first call shows that the target existed, a 404 after a lost answer is now a success.

**Cost.** One more call for each command. A client that shuts down its sending side after such a call, or after an upload without `dataset_id`, looks like one that has gone, and is refused.

**Tests.** `test_late_calls.py`.

**Wrong guess.** That calls which only add could spare such clients, by being dropped only a second after their last byte. A link that heals delivers the bytes and the end at once, and an old upload then filled the new dataset.

**Not built.** Comparing the whole directory's edition needs no revision for each key, but a distant client would starve while others create and delete. A token that the client draws would make
`token create` safe to repeat, and would let a late copy bring a revoked token back.
