# C82: a best-effort reader got the run's only program evicted

- **Found by** an independent test of changes to a running program at d8f0b98b.
- **How it showed.** A replacement with state had only a best-effort reader, and was evicted under a fast source. No output was left, so the input was kept and ingress stopped.
- **Cause.** `due_eviction` did not ask whether any output would be left.
- **Fix.** An eviction that would leave no output is not made.
- **Test.** `tests/guests/test_last_program.py`.
- **Cost.** The source waits for such a program, as it does for a submitted one.
- **Still open.** The replacement's stages still count as best-effort. It gets only idle processor time, and can be evicted while another guest lives or is queued.
