# C2: a log that could not be written killed controllers, nodes and gateways

**Status.** Fixed.

**How it showed.** Found by the review of a789985, in its part on the clients.
The first line after a log's disk was full, or its pipe closed, panicked a controller and aborted a node. A
gateway exited when it could not print its counts. A pipe that was merely not read froze the controller. `submit`, `feed`, `dump`
and `read` panicked if they could not print a note.

**Cause.** `tracing` reports a failed write with `eprintln!`, which panics, as does `println!`. All of them wrote on the thread
that does the work.

**Fix.** `cli/src/log.rs` gives standard error, and a gateway's standard output, a thread and a queue of 1 MiB. Errors are
ignored, and lines that find the queue full are dropped. Clippy denies `println!` and `eprintln!` in that crate. SIGXFSZ no longer
ends a process, and `up` starts one whose log cannot be opened. One line is deliberately no log: a best-effort `read` that cannot
say which tokens it missed stops, since its output would otherwise have a silent gap.

**Tests.** `tests/clients/test_logging.py`, and unit tests in `cli/src/log.rs`.

**Cost.** A process that is killed may lose the lines of its last moment. One that ends while its log is stuck waits five seconds
for it. Lines that were dropped are not counted. The command depends on `console` directly, as its progress bars did already.

**What was tried and failed.** Nothing.

**Attacks.** A terminal that was stopped, as by Ctrl-S, stopped `read` for good as it drew its progress bar. The bars of commands that talk to a cluster now go
through the log's queue: `test_samples_flow_while_the_terminal_is_stopped`. That a best-effort `read` stops when it cannot name what it missed
is right, since every token must be delivered or named.
`feed` and `read` also ended well, with exact output, when the stopped terminal was hung up.
