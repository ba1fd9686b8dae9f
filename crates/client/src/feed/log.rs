//! Which files a slice of an input has been fed. It is kept by the controller, as the source's note.

use std::fmt;

use super::scan::Scan;

/// These keep the note under 1,400 bytes.
const MAX_FILES: usize = 16;
const MAX_OBSERVATIONS: usize = 8;
const MAX_SCANS: usize = 8;

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct FeedLog {
    /// The digests of the files that were begun, oldest first. Each begins with its length and a colon.
    files: Vec<String>,
    newest: Newest,
    /// The digests of the observations that DADA files were of, oldest first. Each has the token of the stream at
    /// which its sample 0 would lie, going by the last of its files that was begun.
    observations: Vec<(String, i128)>,
    /// The first scan and the latest ones, in order. They do not overlap.
    pub scans: Vec<Scan>,
}

/// Where the newest file lies, in tokens of the stream.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Newest {
    Unfinished {
        start: u64,
    },
    /// The end may lie among zeros, if those stood in for the source while the file was due.
    Finished {
        end: u64,
    },
    /// There is none, or something else was sent after a part of it.
    #[default]
    Unknown,
}

impl FeedLog {
    /// A note that some other kind of source wrote gives an empty log.
    pub fn parse(note: &str) -> FeedLog {
        let Some(list) = note.strip_prefix("files ") else { return FeedLog::default() };
        let split =
            |word| list.split_once(word).and_then(|(files, token)| Some((files, token.parse().ok()?)));
        let (files, newest) = match (split(" at "), split(" to ")) {
            (Some((files, start)), _) => (files, Newest::Unfinished { start }),
            (_, Some((files, end))) => (files, Newest::Finished { end }),
            _ => (list, Newest::Unknown),
        };
        let mut log = FeedLog { newest, ..FeedLog::default() };
        for word in files.split_whitespace() {
            if let Some(scan) = Scan::parse(word) {
                log.scans.push(scan);
                continue;
            }
            match word.split_once('@').and_then(|(digest, origin)| Some((digest, origin.parse().ok()?))) {
                Some((digest, origin)) => log.observations.push((digest.into(), origin)),
                None => log.files.push(word.into()),
            }
        }
        log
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

    /// The token of the stream at which this sample of an observation belongs, if any of its files was fed.
    pub fn token_of(&self, observation: &str, sample: u64) -> Option<i128> {
        let (_, origin) = self.observations.iter().find(|(digest, _)| digest == observation)?;
        Some(origin.saturating_add(sample.into()))
    }

    pub fn has_unfinished(&self) -> bool {
        matches!(self.newest, Newest::Unfinished { .. })
    }

    /// Where this file begins, if it is the one whose feed has not finished.
    pub fn unfinished_start(&self, digest: &str) -> Option<u64> {
        let Newest::Unfinished { start } = self.newest else { return None };
        self.files.last().is_some_and(|file| file == digest).then_some(start)
    }

    /// Where the newest file ends, or will once it is finished.
    pub fn end(&self) -> Option<u64> {
        match self.newest {
            Newest::Unfinished { start } => Some(start.saturating_add(self.files().last()?.0)),
            Newest::Finished { end } => Some(end),
            Newest::Unknown => None,
        }
    }

    pub fn finished_end(&self) -> Option<u64> {
        self.end().filter(|_| !self.has_unfinished())
    }

    /// The log once this file has begun. A full log keeps its first file, since a script that is run again
    /// begins with that one.
    pub fn with_begun(&self, digest: &str, start: u64) -> FeedLog {
        let mut files = self.files.clone();
        if files.len() >= MAX_FILES {
            files.drain(1..=files.len() + 1 - MAX_FILES);
        }
        files.push(digest.into());
        let mut scans = self.scans.clone();
        scans.retain_mut(|scan| {
            scan.tokens.end = scan.tokens.end.min(start);
            !scan.tokens.is_empty()
        });
        FeedLog { files, newest: Newest::Unfinished { start }, scans, ..self.clone() }
    }

    /// Records when the newest file was taken. It joins the last scan if it follows that without a break.
    pub fn add_scan(&mut self, scan: Scan, rate: Option<f64>) {
        match self.scans.last_mut() {
            Some(last)
                if last.tokens.end == scan.tokens.start
                    && last.is_aligned_with(&scan, rate) == Some(true) =>
            {
                last.tokens.end = scan.tokens.end;
            }
            _ => self.scans.push(scan),
        }
        if self.scans.len() > MAX_SCANS {
            self.scans.remove(1);
        }
    }

    /// Records that this sample of an observation is put at `token`.
    pub fn place(&mut self, observation: String, sample: u64, token: u64) {
        self.observations.retain(|(digest, _)| *digest != observation);
        self.observations.push((observation, i128::from(token) - i128::from(sample)));
        self.observations.drain(..self.observations.len().saturating_sub(MAX_OBSERVATIONS));
    }

    /// The log once all of the newest file is in the stream.
    pub fn finished(&self) -> FeedLog {
        let newest = self.end().map_or(Newest::Unknown, |end| Newest::Finished { end });
        FeedLog { newest, ..self.clone() }
    }

    /// The log once something else is sent, after which no file can be resumed.
    pub fn abandoned(&self) -> FeedLog {
        let newest = if self.has_unfinished() { Newest::Unknown } else { self.newest };
        FeedLog { newest, ..self.clone() }
    }
}

impl fmt::Display for FeedLog {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !self.files.is_empty() {
            write!(f, "files ")?;
            self.scans.iter().try_for_each(|scan| write!(f, "{scan} "))?;
            self.observations.iter().try_for_each(|(digest, origin)| write!(f, "{digest}@{origin} "))?;
            write!(f, "{}", self.files.join(" "))?;
        }
        match self.newest {
            Newest::Unfinished { start } => write!(f, " at {start}"),
            Newest::Finished { end } => write!(f, " to {end}"),
            Newest::Unknown => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use retune_formats::Timestamp;

    use super::*;

    #[test]
    fn a_long_log_stays_short_and_keeps_its_first_and_latest_files() {
        let digest = |file: u64| format!("{}:{file:012x}", 1u64 << 48);
        let mut log = (0..100).fold(FeedLog::default(), |log, file| log.with_begun(&digest(file), u64::MAX));
        assert!(log.to_string().len() < 512);
        (0..100).for_each(|observation| log.place(format!("{observation:012}"), u64::MAX, 0));
        assert!(log.to_string().len() < 800);
        for start in u64::MAX - 100..u64::MAX {
            log.add_scan(Scan { tokens: start..start + 1, time: Timestamp::MAX }, Some(1.0));
        }
        assert!(log.scans.iter().map(|it| u64::MAX - it.tokens.start).eq([100, 7, 6, 5, 4, 3, 2, 1]));
        assert!(log.to_string().len() < 1400);
        assert_eq!([91, 92].map(|it| log.token_of(&format!("{it:012}"), u64::MAX - 1)), [None, Some(-1)]);
        assert!([0].into_iter().chain(85..100).all(|file| log.contains(&digest(file))));
        assert_eq!([98, 99].map(|file| log.unfinished_start(&digest(file))), [None, Some(u64::MAX)]);
        for log in [log.finished(), log.abandoned(), log, FeedLog::default()] {
            assert_eq!(FeedLog::parse(&log.to_string()), log);
        }
    }
}
