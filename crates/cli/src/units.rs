//! Quantities on the command line.

use std::time::Duration;

use bytesize::ByteSize;

pub fn bytes(word: &str) -> Result<f64, String> {
    let size = word.parse::<ByteSize>().ok().filter(|size| size.0 > 0);
    size.map(|size| size.0 as f64).ok_or("expected a size such as 500MB or 2GiB".into())
}

/// In bytes a second.
pub fn rate(word: &str) -> Result<f64, String> {
    bytes(word.trim_end_matches("/s")).map_err(|_| "expected a rate such as 200MB/s".into())
}

pub fn seconds(word: &str) -> Result<Duration, String> {
    let seconds = word.trim_end_matches('s').parse().ok();
    seconds.and_then(|seconds| Duration::try_from_secs_f64(seconds).ok()).ok_or("expected seconds".into())
}
