//! The syntax of a header: lines of a key and a value, with comments after `#`, and then padding.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::str::FromStr;

use crate::Problem;

pub(super) const USUAL_BYTES: u64 = 4096;
const MOST_BYTES: u64 = 1 << 20;
/// What recorders' templates have in place of a value.
const PLACEHOLDERS: [&str; 4] = ["unset", "unknown", "none", "yyyy-mm-dd-hh:mm:ss"];
/// DADA counts in MHz and microseconds, so a number that is followed by one of these would be misread.
const OTHER_UNITS: [&str; 8] = ["Hz", "kHz", "GHz", "s", "sec", "seconds", "ms", "ns"];

pub(super) struct Header(BTreeMap<String, String>);

impl Header {
    /// Returns the header at `offset`, and its length.
    pub fn read(file: &File, offset: u64) -> Result<(Header, u64), Problem> {
        let rest = file.metadata()?.len() - offset;
        let parse = |len| read_up_to(file, offset, len).map(|bytes| Header::parse(&bytes));
        match parse(USUAL_BYTES)?.get("HDR_SIZE")? {
            Some(len @ 1..=MOST_BYTES) if len <= rest => Ok((parse(len)?, len)),
            Some(len) => Err(Problem::Unfit(format!("its header is cut short, or HDR_SIZE {len} is wrong"))),
            None => Err(Problem::Unfit(format!("there is no DADA header with HDR_SIZE at byte {offset}"))),
        }
    }

    /// Whether the bytes at `offset` are a header, even a damaged one, and not samples.
    pub fn is_at(file: &File, offset: u64) -> Result<bool, Problem> {
        let bytes = read_up_to(file, offset, USUAL_BYTES)?;
        let text = String::from_utf8_lossy(&bytes).to_ascii_uppercase();
        Ok(["HEADER", "HDR_SIZE", "FILE_SIZE", "OBS_OFFSET"].iter().any(|key| text.contains(key)))
    }

    pub fn parse(bytes: &[u8]) -> Header {
        let text = String::from_utf8_lossy(bytes.split(|&byte| byte == 0).next().unwrap_or(&[]));
        let lines = text.split(['\n', '\r', '\u{feff}']).filter_map(|line| {
            let (key, value) = line.split('#').next()?.trim().split_once(char::is_whitespace)?;
            Some((key.to_ascii_uppercase(), value.trim().into()))
        });
        // Backwards, so that the first of a key counts, as it does in PSRDADA.
        Header(lines.rev().collect())
    }

    /// The first word of a value, which is all that PSRDADA reads.
    pub fn text(&self, key: &str) -> Option<&str> {
        self.whole_value(key)?.split_whitespace().next()
    }

    pub fn whole_value(&self, key: &str) -> Option<&str> {
        let value = self.0.get(key)?;
        (!is_among(value.split_whitespace().next()?, &PLACEHOLDERS)).then_some(value)
    }

    /// A number. Words may follow it, unless they would change its value.
    pub fn get<T: FromStr>(&self, key: &str) -> Result<Option<T>, Problem> {
        let Some(mut words) = self.whole_value(key).map(str::split_whitespace) else { return Ok(None) };
        let number = words.next().and_then(|word| word.parse().ok());
        let changes_it = |word: &str| word.starts_with(char::is_numeric) || is_among(word, &OTHER_UNITS);
        match number.filter(|_| !words.next().is_some_and(changes_it)) {
            None => Err(self.refuse(key, "that is not a plain number of the kind that this key takes")),
            number => Ok(number),
        }
    }

    /// An error that names a key and its value.
    pub fn refuse(&self, key: &str, why: &str) -> Problem {
        Problem::Unfit(format!("its {key} is {}; {why}", self.whole_value(key).unwrap_or("not given")))
    }

    /// Whether retune wrote it.
    pub fn is_ours(&self) -> bool {
        [self.text("WRITER"), self.text("INSTRUMENT")].contains(&Some("retune"))
    }
}

pub(super) fn is_among(word: &str, words: &[&str]) -> bool {
    words.iter().any(|other| other.eq_ignore_ascii_case(word))
}

fn read_up_to(file: &File, offset: u64, len: u64) -> Result<Vec<u8>, Problem> {
    let mut bytes = vec![0; len.min(file.metadata()?.len().saturating_sub(offset)) as usize];
    file.read_exact_at(&mut bytes, offset)?;
    Ok(bytes)
}
