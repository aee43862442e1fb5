# The portable program crashes on OpenSSL's plug-ins

**Found by** a tester, a model.

**How it showed.** With an engine or a provider named in the machine's `openssl.cnf`, any command that used keys died of SIGSEGV or SIGFPE.

**Cause.** The static OpenSSL read that file and loaded the plug-in, which brought a second libcrypto and glibc.

**Fix.** The portable program reads no `openssl.cnf`.

**Test.** `test_it_leaves_out_the_plug_ins_of_the_machines_openssl`.
