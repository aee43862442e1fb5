# A holder's certificate can pose as a server of its name

**Found by** a reviewer of rights, a model, by reading 0.2.0.

**How it showed.** By reading: a holder that is named like a gateway's host could serve HTTPS as that host, and take users' tokens.

**Cause.** Its certificate had no hosts, and OpenSSL then falls back on the subject's name.

**Fix.** Such a certificate names `no-host.invalid`. The project's clients never go by the subject's name, since old certificates last ten years.

**Cost.** None. Other clients trust a certificate of 0.2.0 as before, until the cluster has a new authority.

**Test.** `test_certificates.py::test_a_holder_cannot_pose_as_a_server_of_its_name`.
