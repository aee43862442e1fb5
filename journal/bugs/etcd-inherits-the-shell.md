# etcd took orders from the shell

- **How it showed.** With `https_proxy` set, members called each other through the proxy, and the catalog never formed.
- **Cause.** A member becomes etcd with its own environment. etcd also reads each of its flags from a variable. So `ETCD_NAME`
  stopped it, and `ETCD_WAL_DIR` would have put its log where the checks of its disk do not look.
- **Fix.** Proxy variables, and those of etcd, etcdctl and gRPC, are unset, except five that do no harm. An empty environment
  was the other option. It would have lost `PATH`, the resolver's settings and Go's limits on memory.
- **Test.** `tests/cluster/test_surroundings.py`: `test_etcd_takes_no_orders_from_the_shell`.
