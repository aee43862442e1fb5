# Nothing worked behind a proxy, or through a tunnel with TLS

- **Found by.** A model that tried 0.2.0 from afar.
- **How it showed.** A blank page, "no gateway answers" or "late": under a path, behind a proxy that rewrites `Host`, or
  at `https://localhost`.
- **Cause.** The viewer sent its calls to the root of the host. A gateway refused an `Origin` that was not its
  `Host`. Its certificate did not name `localhost`, and the clients called a failure of set-up late.
- **Fix.** Addresses keep their path, `X-Forwarded-Host` counts, gateways' certificates name the loopback, and a wrong
  set-up is reported as one. See [the viewer from anywhere](../viewer-from-anywhere.md).
- **Test.** `tests/cluster/test_viewer_from_afar.py`: `test_all_work_over_https_under_a_path_from_far_away` and
  `test_a_proxy_that_is_set_up_wrongly_is_never_called_late`.
