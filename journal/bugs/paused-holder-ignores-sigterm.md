# A paused holder does not exit with 0 at SIGTERM

**Found by** a tester, a model.

**How it showed.** A paused batch job died by the signal. As a container's first process, it went on running.

**Cause.** Only the running node's loop had a handler.

**Fix.** A holder exits at once at SIGTERM until its loop takes over. It blocks the signal across each exec.

**Test.** `test_a_paused_job_exits_with_0_at_sigterm`.
