# The command blames `--ca-file` for an expired certificate

**Found by** the second operator tester, a model, before the release of 0.3.0.

**How it showed.** "Its certificate is not trusted for that host. Is --ca-file the cluster's cluster-ca.pem?", although the file was right.

**Cause.** Every failed check of a certificate had one message.

**Fix.** One that has expired, or is not valid yet, is called that, with the cure.

**Test.** `test_certificates.py::test_an_expired_certificate_is_called_that`.
