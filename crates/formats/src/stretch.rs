//! Which files continue which. A file is a stretch of a recorder's stream, and continues only a file of that stream.

use std::collections::BTreeMap;
use std::ops::Range;

/// Where a file lies in its stream. Formats whose headers name no observation have none, so only a user joins those.
#[derive(Clone, Debug)]
pub struct Stretch {
    /// All that its headers say of which stream it is: the format, start, rate, band, source and beam.
    pub(crate) stream: String,
    /// In the headers' own terms, such as bytes or `PKTIDX`.
    pub(crate) span: Range<u64>,
    /// Whether the recorder says that it began a recording with this file.
    pub(crate) is_first_file: bool,
}

/// Two files of one stream begin together, and a third may continue either. These are their numbers.
#[derive(Debug, PartialEq)]
pub struct Ambiguous(pub usize, pub usize);

/// Sorts files into recordings, and gives the numbers of each one's files, earliest first. The streams keep the order in
/// which they were first named.
///
/// Files that all begin together stay apart, as beams with no number do. A gap before a recorder's first file parts two
/// recordings. Any other gap is damage, which the reader of the joined files reports, as it does an overlap that differs.
pub fn recordings(files: &[Option<Stretch>]) -> Result<Vec<Vec<usize>>, Ambiguous> {
    let (mut streams, mut numbers) = (Vec::<Vec<usize>>::new(), BTreeMap::new());
    for (file, stretch) in files.iter().enumerate() {
        let next = streams.len();
        let number = stretch.as_ref().map_or(next, |it| *numbers.entry(&it.stream).or_insert(next));
        streams.resize_with(next.max(number + 1), Vec::new);
        streams[number].push(file);
    }
    let start = |file: usize| files[file].as_ref().map_or(0, |it| it.span.start);
    let mut recordings = Vec::new();
    for mut stream in streams {
        stream.sort_by_key(|&file| start(file));
        let mut end = 0;
        let continues = Vec::from_iter(stream.iter().filter_map(|&file| files[file].as_ref()).map(|it| {
            let is_apart = it.is_first_file && it.span.start > end;
            end = end.max(it.span.end);
            !is_apart
        }));
        let mut continues = continues.into_iter().skip(1);
        for recording in stream.chunk_by(|_, _| continues.next() == Some(true)) {
            match recording.array_windows().find(|&&[a, b]| start(a) == start(b)) {
                None => recordings.push(recording.to_vec()),
                Some(_) if start(recording[0]) == start(recording[recording.len() - 1]) => {
                    recordings.extend(recording.iter().map(|&file| vec![file]));
                }
                Some(&[a, b]) => return Err(Ambiguous(a, b)),
            }
        }
    }
    Ok(recordings)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn file(stream: &str, span: Range<u64>, is_first_file: bool) -> Option<Stretch> {
        Some(Stretch { stream: stream.into(), span, is_first_file })
    }

    #[test]
    fn only_stretches_of_one_stream_are_joined() {
        let files = [file("a", 5..9, false), None, file("b", 9..12, false), file("a", 0..5, true), None];
        assert_eq!(recordings(&files), Ok(vec![vec![3, 0], vec![1], vec![2], vec![4]]));
    }

    #[test]
    fn a_gap_parts_recordings_only_before_a_first_file() {
        let spans = [(3..20, true), (5..8, true), (10..25, true), (30..40, false), (50..60, true)];
        let files = spans.map(|(span, is_first_file)| file("a", span, is_first_file));
        assert_eq!(recordings(&files), Ok(vec![vec![0, 1, 2, 3], vec![4]]));
    }

    #[test]
    fn files_that_begin_together_stay_apart_unless_another_continues_one() {
        let mut files = vec![file("a", 0..5, true), file("a", 0..4, true), file("a", 8..9, true)];
        assert_eq!(recordings(&files), Ok(vec![vec![0], vec![1], vec![2]]));
        files.push(file("a", 5..6, false));
        assert_eq!(recordings(&files), Err(Ambiguous(0, 1)));
    }
}
