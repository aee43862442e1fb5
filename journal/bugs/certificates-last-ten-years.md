# Gateways' certificates lasted ten years, and nothing warned of their end

- **Found by.** A model, by reading 0.2.0.
- **How it showed.** Apple's systems refuse a server's certificate of over 825 days. That was not tried.
- **Cause.** Nodes' certificates had a lifetime of ten years, and there was no renewal.
- **Fix.** They last 823 days, `dlvr keys renew` makes new ones, and the status, a metric and the log warn 90 days
  ahead. See [deployment](../deployment.md#certificates).
- **Cost.** A cluster that nobody tends stops after 823 days.
- **Test.** `tests/cluster/test_certificates.py`: `test_certificates_last_at_most_825_days`;
  `tests/cluster/test_status.py`: `test_status_tells_the_policy_and_warns_of_certificates_until_they_are_renewed`.
