# Lost keys came back after a restore, or with a new node

Found by the operating tester, a model, and in the manual's own limits.

| how it showed | cause | fix | test in `test_sessions.py` |
|---|---|---|---|
| A restore undid revocations. | Only the catalog had them. | Gateways note them on disk, and repeat them before they serve. | `test_a_restore_lets_no_lost_key_back_in` |
| A holder that was not on record could not be revoked. | The call needed its record. | It makes one, and the command says so, in case of a typing error. | `test_a_holder_that_has_never_joined_can_be_revoked` |
| A new gateway took the lost admin token. | Each knew only its own file. | One that starts with another token than it last had records the old one as lost. | `test_an_admin_token_that_one_gateway_has_replaced_is_refused_by_all` |
| A revoked holder's grants lasted an hour. | Other holders were never told. | Gateways send the names with the list of writers. | `test_other_holders_shut_a_revoked_one_out_whatever_grants_it_has` |

**Cost.** A small synced file on each gateway. An admin token that has been replaced cannot be put back, and gateways cannot keep different
ones across such a change. If every gateway's disk is lost with the catalog, revocations must still be repeated by hand.

The tester of these fixes, a model, found the first four of these gaps. The others were found by reading.

| how it showed | fix | test in `test_sessions.py` |
|---|---|---|
| A gateway that was down during a token's revocation noted nothing, and took the token after a restore. | The catalog keeps each lost token's hash for good, so every gateway notes it. | `test_a_token_that_was_revoked_while_a_gateway_was_down_stays_out_after_a_restore` |
| A replaced admin token was not recorded as lost if that gateway's last session had been ended. | Each gateway's last hash has a record of its own. | `test_an_admin_token_is_replaced_by_a_gateway_that_was_off_the_record` |
| Its streams on other gateways went on. | Its permits and grants are checked like a user's. | `test_a_replaced_admin_token_loses_its_streams_on_other_gateways` |
| A gateway without the catalog did not hear of it. | Replacing it is a revocation. | `test_a_gateway_without_the_catalog_hears_of_a_replaced_admin_token` |
| The admin token needs no lease, so a gateway that woke from a stall would answer one call before it checked again. | Reads check before they answer. | `test_a_stalled_gateway_shows_nothing_to_an_admin_token_that_was_replaced` |
| A gateway that stayed down from the revocation until the restore had seen no record. | Holders keep the hashes too, and a restored gateway asks them before it takes a user's token. A holder never sees a valid token's hash, so it cannot revoke one. | `test_a_gateway_that_has_been_down_since_a_revocation_learns_of_it_after_a_restore` |
| A new site has another authority, and so a new file of notes. | Tokens are read from all files. | `test_revoked_tokens_stay_out_after_a_restore_under_new_keys` |

That costs about 100 bytes of catalog for each token that was ever revoked, and as much on each holder. Just after a restore, users need half of the holders.

**Revoked holders.** A gateway that had been down since a holder was revoked let it in after a restore. A name is no secret, so holders cannot be believed about it.
They now keep the revocation as a gateway has signed it, in the same file, and get a fresh one on each connection, since certificates expire.
The test is `test_a_gateway_that_has_been_down_since_a_holder_was_revoked_shuts_it_out_after_a_restore`.
