# Python's figures and movies hung on a paused gateway, and an idle HTTPS connection gave `Late`

**Found by** a tester of 0.2.0, a model.

**How it showed.** `figure`, `orbit` and `time_sweep` hung for 30 s. Over HTTPS, the first call after two idle minutes raised `Late`.

**Cause.** Only frames moved on from a stalled gateway. A TLS error on a connection that the gateway had closed counted as that gateway's failure.

**Fix.** Every call moves on, and one that meets a closed idle connection dials anew.

**Tests.** `test_python_failover.py::test_figures_and_movies_do_not_wait_out_a_paused_gateway`, `test_python_client.py::test_https_needs_the_right_authority`.
