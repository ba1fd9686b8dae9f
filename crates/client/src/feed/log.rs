//! Which files a slice of an input has been fed. It is kept by the controller, as the source's note.

use std::fmt;

/// Keeps the note under 512 bytes.
const MAX_FILES: usize = 16;

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct FeedLog {
    /// The digests of the files that were begun, oldest first. Each begins with its length and a colon.
    files: Vec<String>,
    /// If the feed of the newest file has not finished, the token of the stream at which that file begins.
    unfinished: Option<u64>,
}

impl FeedLog {
    /// A note that some other kind of source wrote gives an empty log.
    pub fn parse(note: &str) -> FeedLog {
        let Some(list) = note.strip_prefix("files ") else { return FeedLog::default() };
        let (files, start) = list.split_once(" at ").unwrap_or((list, ""));
        FeedLog { files: files.split_whitespace().map(Into::into).collect(), unfinished: start.parse().ok() }
    }

    pub fn contains(&self, digest: &str) -> bool {
        self.files.iter().any(|file| file == digest)
    }

    /// The length and the digest of each file.
    pub fn files(&self) -> impl Iterator<Item = (u64, &str)> {
        self.files
            .iter()
            .filter_map(|digest| Some((digest.split_once(':')?.0.parse().ok()?, digest.as_str())))
    }

    pub fn has_unfinished(&self) -> bool {
        self.unfinished.is_some()
    }

    /// Where this file begins, if it is the one whose feed has not finished.
    pub fn unfinished_start(&self, digest: &str) -> Option<u64> {
        self.unfinished.filter(|_| self.files.last().is_some_and(|file| file == digest))
    }

    /// The log once this file has begun. A full log keeps its first file, since a script that is run again
    /// begins with that one.
    pub fn with_begun(&self, digest: &str, start: u64) -> FeedLog {
        let mut files = self.files.clone();
        if files.len() >= MAX_FILES {
            files.drain(1..=files.len() + 1 - MAX_FILES);
        }
        files.push(digest.into());
        FeedLog { files, unfinished: Some(start) }
    }

    /// The log once no file can be resumed.
    pub fn finished(&self) -> FeedLog {
        FeedLog { files: self.files.clone(), unfinished: None }
    }
}

impl fmt::Display for FeedLog {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !self.files.is_empty() {
            write!(f, "files {}", self.files.join(" "))?;
        }
        self.unfinished.map_or(Ok(()), |start| write!(f, " at {start}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_log_stays_short_and_keeps_its_first_and_latest_files() {
        let digest = |file: u64| format!("{}:{file:012x}", 1u64 << 48);
        let log = (0..100).fold(FeedLog::default(), |log, file| log.with_begun(&digest(file), u64::MAX));
        assert!(log.to_string().len() < 512);
        assert!([0].into_iter().chain(85..100).all(|file| log.contains(&digest(file))));
        assert_eq!([98, 99].map(|file| log.unfinished_start(&digest(file))), [None, Some(u64::MAX)]);
        for log in [log.finished(), log, FeedLog::default()] {
            assert_eq!(FeedLog::parse(&log.to_string()), log);
        }
    }
}
