//! Reads the notes that cluster version 29 stored. One has either a slice's files or its gateway, and lacks some fields of each.

use super::log::{Forgotten, MIN_FILES, MIN_OBSERVATIONS, MIN_SCANS, Newest, Observation};
use super::{Digest, FeedLog, File, Hashing, Record, Scan, Senders, Tuning};

const FILES: &str = "files ";
const GATEWAY: &str = "spead from timestamp ";
const FLAGS: &str = ", with flags in input ";
/// A step of 1 is left out.
const STEP: &str = ", in steps of ";
/// So is a code of 0.
const IDS: &str = ", ids ";

pub fn parse(note: &str) -> Record {
    match note.strip_prefix(FILES) {
        Some(list) => Record { log: parse_log(list), ..Record::default() },
        None => parse_gateway(note).unwrap_or_default(),
    }
}

fn parse_gateway(note: &str) -> Option<Record> {
    let rest = note.strip_prefix(GATEWAY)?;
    let (rest, ids) = rest.split_once(IDS).unwrap_or((rest, "0"));
    let (rest, step) = rest.split_once(STEP).unwrap_or((rest, "1"));
    let (origin, flags) = rest.split_once(FLAGS)?;
    let (origin, step, ids) = (origin.parse().ok()?, step.parse().ok()?, ids.parse().ok()?);
    let gateway = Some(Senders { origin, step, ids, ..Senders::default() });
    Some(Record { gateway, flags: Some(flags.parse().ok()?), ..Record::default() })
}

fn parse_log(list: &str) -> FeedLog {
    let split = |word| list.split_once(word).and_then(|(words, token)| Some((words, token.parse().ok()?)));
    let (words, newest) = match (split(" at "), split(" to ")) {
        (Some((words, start)), _) => (words, Newest::Unfinished { start }),
        (_, Some((words, end))) => (words, Newest::Finished { end }),
        _ => (list, Newest::Unknown),
    };
    let mut log = FeedLog {
        threads: None,
        files: words.split(' ').filter_map(parse_file).collect(),
        newest,
        observations: words.split(' ').filter_map(parse_observation).collect(),
        scans: words.split(' ').filter_map(parse_scan).collect(),
        forgotten: None,
    };
    // This form does not say whether entries were dropped, so any list that is full may have lost some.
    let listed = log.files.iter().fold(0, |sum, it| it.tokens.saturating_add(sum));
    let has_all_files = log.files.len() < MIN_FILES || log.end() == Some(listed);
    let is_whole = |count, least| count < least || (has_all_files && count == log.files.len());
    let has_all_scans = is_whole(log.scans.len(), MIN_SCANS);
    if !(has_all_files && has_all_scans && is_whole(log.observations.len(), MIN_OBSERVATIONS)) {
        let scans = if has_all_scans { 0..0 } else { log.scans[0].tokens.end..log.scans[1].tokens.start };
        log.forgotten = Some(Forgotten { until: log.last_time(), scans });
    }
    log
}

fn parse_file(word: &str) -> Option<File> {
    let (tokens, digest) = word.split_once(':')?;
    Some(File { tokens: tokens.parse().ok()?, hashing: Hashing::Sampled, digest: parse_digest(digest)? })
}

fn parse_observation(word: &str) -> Option<Observation> {
    let (name, token) = word.split_once('@')?;
    Some(Observation {
        name: parse_digest(name)?,
        count: 0,
        token: token.parse().ok()?,
        tokens_per_count: None,
    })
}

fn parse_scan(word: &str) -> Option<Scan> {
    let (tokens, time) = word.split_once('@')?;
    let (start, end) = tokens.split_once("..")?;
    Some(Scan {
        tokens: start.parse().ok()?..end.parse().ok()?,
        time: time.parse().ok()?,
        rate: None,
        band: Tuning::default(),
    })
}

fn parse_digest(hex: &str) -> Option<Digest> {
    u64::from_str_radix(hex, 16).ok()?.to_be_bytes().last_chunk().copied()
}
