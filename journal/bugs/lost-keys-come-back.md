# Lost keys came back after a restore, or with a new node

Found by the operating tester, a model, and in the manual's own limits.

| how it showed | cause | fix | test in `test_sessions.py` |
|---|---|---|---|
| A restore undid revocations. | Only the catalog had them. | Gateways note them on disk, and repeat them before they serve. | `test_a_restore_lets_no_lost_key_back_in` |
| A holder that was not on record could not be revoked. | The call needed its record. | It makes one, and the command says so, in case of a typing error. | `test_a_holder_that_has_never_joined_can_be_revoked` |
| A new gateway took the lost admin token. | Each knew only its own file. | One that starts with another token than its last session had records the old one as lost. | `test_an_admin_token_that_one_gateway_has_replaced_is_refused_by_all` |
| A revoked holder's grants lasted an hour. | Other holders were never told. | Gateways send the names with the list of writers. | `test_other_holders_shut_a_revoked_one_out_whatever_grants_it_has` |

**Cost.** A small synced file on each gateway. An admin token that has been replaced cannot be put back, and gateways cannot keep different
ones across such a change. If every gateway's disk is lost with the catalog, revocations must still be repeated by hand.

**Still open.** The tester of these fixes, a model, found three gaps. Each has a test in `test_sessions.py` that is expected to fail.

- A gateway that was down during a token's revocation notes nothing, and takes the token after a restore until one that saw it starts. A record in the catalog
  for each revoked token, as there is for admin tokens, would let every gateway note it.
- A replaced admin token is not recorded as lost if that gateway's last session had been ended, and its open streams on other gateways go on. The last hash belongs
  in the gateway's own record, and its permit should check the list.
- A gateway without the catalog does not hear of a replaced admin token, since that is no revocation.
