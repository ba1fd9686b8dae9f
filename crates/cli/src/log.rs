//! What commands say as they work. A log that is full, closed or stuck loses lines, and stops nothing.
//!
//! `println!` and `eprintln!` panic if they cannot write, and wait for ever for a pipe that nobody reads. So each
//! log has a thread of its own, and lines wait for it in a bounded queue.

use std::io::{self, Write};
use std::sync::{Arc, Condvar, LazyLock, Mutex, MutexGuard, Once, PoisonError};
use std::time::Duration;

/// Lines that find so much waiting are dropped.
const MAX_QUEUED_BYTES: usize = 1 << 20;
/// How long a command that has ended waits for its last lines to be written.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(5);

pub static STDERR: LazyLock<Log> = LazyLock::new(|| Log::new(io::stderr()));
/// For the reports of a process that must keep running, as a gateway must.
pub static STDOUT: LazyLock<Log> = LazyLock::new(|| Log::new(io::stdout()));

/// Writes a line to the log on standard error.
macro_rules! note {
    ($($words:tt)*) => { $crate::log::STDERR.line(&format!($($words)*)) };
}

/// Says on standard output what a command has done. If that fails, the command has still succeeded.
macro_rules! say {
    ($($words:tt)*) => { drop($crate::text::print(&(format!($($words)*) + "\n"))) };
}

pub(crate) use {note, say};

/// Makes a write beyond `ulimit -f` an error like any other. By default it ends the process.
pub fn outlive_size_limits() {
    let _ = signal_hook::flag::register(signal_hook::consts::SIGXFSZ, Arc::default());
}

/// Gives the last lines a chance to be written.
pub fn flush() {
    STDOUT.flush_within(FLUSH_TIMEOUT);
    STDERR.flush_within(FLUSH_TIMEOUT);
}

pub struct Log {
    shared: Arc<Shared>,
    /// The thread starts with the first line.
    started: Once,
}

struct Shared {
    file: Mutex<Box<dyn Write + Send>>,
    queue: Mutex<Queue>,
    changed: Condvar,
}

#[derive(Default)]
struct Queue {
    bytes: Vec<u8>,
    is_writing: bool,
}

impl Log {
    fn new(file: impl Write + Send + 'static) -> Log {
        let shared =
            Shared { file: Mutex::new(Box::new(file)), queue: Mutex::default(), changed: Condvar::new() };
        Log { shared: shared.into(), started: Once::new() }
    }

    pub fn line(&self, line: &str) {
        self.push((crate::text::printable_lines(line) + "\n").as_bytes());
    }

    fn push(&self, lines: &[u8]) {
        self.started.call_once(|| {
            let shared = self.shared.clone();
            let _ = std::thread::Builder::new().name("log".into()).spawn(move || shared.keep_writing());
        });
        let mut queue = self.shared.queue();
        if queue.bytes.len() < MAX_QUEUED_BYTES {
            queue.bytes.extend_from_slice(lines);
            self.shared.changed.notify_all();
        }
    }

    fn flush_within(&self, timeout: Duration) {
        let is_busy = |queue: &mut Queue| queue.is_writing || !queue.bytes.is_empty();
        drop(self.shared.changed.wait_timeout_while(self.shared.queue(), timeout, is_busy));
    }
}

/// For `tracing`, which writes each of its lines in one call.
impl Write for &Log {
    fn write(&mut self, lines: &[u8]) -> io::Result<usize> {
        self.push(lines);
        Ok(lines.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Shared {
    fn queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn keep_writing(&self) {
        let mut file = self.file.lock().unwrap_or_else(PoisonError::into_inner);
        loop {
            let queue = self.changed.wait_while(self.queue(), |queue| queue.bytes.is_empty());
            let mut queue = queue.unwrap_or_else(PoisonError::into_inner);
            let bytes = std::mem::take(&mut queue.bytes);
            queue.is_writing = true;
            drop(queue);
            // Line by line, so that the lines of processes that share a pipe are not mixed.
            for line in bytes.split_inclusive(|&byte| byte == b'\n') {
                let _ = file.write_all(line);
            }
            self.queue().is_writing = false;
            self.changed.notify_all();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn a_log_that_nobody_reads_holds_nobody_up_and_goes_on_when_it_is_read() {
        let (reader, writer) = io::pipe().unwrap();
        let (log, line) = (Log::new(writer), "x".repeat(999));
        (0..10_000).for_each(|_| log.line(&line));
        assert!(log.shared.queue().bytes.len() < MAX_QUEUED_BYTES + 1000);
        log.flush_within(Duration::from_millis(1));

        let lines = BufReader::new(reader).lines().map(Result::unwrap);
        let reader = std::thread::spawn(|| Vec::from_iter(lines.take_while(|line| line != "last")));
        log.flush_within(Duration::MAX);
        log.line("last");
        let kept = reader.join().unwrap();
        assert!(kept.len() > 1000 && kept.iter().all(|it| *it == line));
    }

    #[test]
    fn a_log_that_is_closed_only_loses_its_lines() {
        let log = Log::new(io::pipe().unwrap().1);
        for _ in 0..2 {
            log.line("lost");
            log.flush_within(Duration::MAX);
        }
    }
}
