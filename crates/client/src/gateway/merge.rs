//! Fills the holes of a dump with samples from salvage files. What the stream has as real is never changed.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use retune_formats::spead::salvage::{self, Fragment, stream_tag};
use retune_graph::{Region, Shape};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::note::Note;
use super::options::find_flags;
use crate::{Client, Error, Result, Retriever};

/// How long a dump waits for flags that have stopped short of their samples.
const FLAGS_TIMEOUT: Duration = Duration::from_secs(1);

/// The salvaged samples for some tokens of an input.
#[derive(Default)]
pub struct SalvageMerge {
    /// By the position at which they begin, and then in the order of the files.
    patches: BTreeMap<(u64, usize), Patch>,
    /// The flags of the dump's antennas, from the stretch `first_stretch` on.
    flags: Vec<u8>,
    first_stretch: u64,
    stretch: u64,
    antennas: Range<usize>,
    /// For each byte of one antenna's sample, where the dump has it among that antenna's, if it has it.
    places: Vec<Option<usize>>,
    /// That of the next token to be filled.
    position: u64,
    merged_bytes: u64,
    /// The packets that are not merged because the gateway doubted their timestamps or layout.
    pub doubted_packets: u64,
    /// The packets that the gateway could not decode, whatever their time.
    pub undecoded_packets: u64,
    /// The packets that are of another run or input.
    pub foreign_packets: u64,
    /// How many of the last tokens have no flags yet, and so are left as they are.
    pub unflagged_tokens: u64,
}

struct Patch {
    antennas: Range<usize>,
    skipped_bytes: usize,
    bytes: Vec<u8>,
}

impl SalvageMerge {
    /// Reads `files`, and the flags that say where the holes are. The dump has `region` of each token.
    pub async fn open(
        client: &Client,
        retriever: &Retriever,
        (input, tokens, region): (usize, Range<u64>, &Region),
        files: Vec<PathBuf>,
    ) -> Result<SalvageMerge> {
        let (graph, stream) = (retriever.graph(), stream_tag(client.run().await?.0.0, input));
        let sources = client.view().sources;
        let note = sources.iter().filter(|it| it.input == input).find_map(|it| Note::parse(&it.note));
        // A later feed replaces the gateway's note, but most programs have only one input that can be the flags.
        let name = &graph.inputs[input].name;
        let candidates = graph.inputs.iter().filter_map(|it| find_flags(graph, name, &it.name).ok());
        let [flags] = Vec::from_iter(candidates.filter(|&it| note.is_none_or(|note| note.flags == it)))[..]
        else {
            return Err(Error::Invalid(format!(
                "no input is known to have a gateway's flags for `{name}`, so its holes are unknown"
            )));
        };
        let [samples_stream, flags_stream] = [input, flags].map(|it| &graph[graph.inputs[it].stream]);
        let stretch = flags_stream.rate.per;
        let mut merge = SalvageMerge {
            first_stretch: tokens.start / stretch,
            stretch,
            position: tokens.start,
            antennas: region.0[0].clone(),
            places: places(&samples_stream.shape, region),
            ..SalvageMerge::default()
        };
        let flagged = merge.await_flags(client, [input, flags], tokens.end).await?.max(tokens.start);
        merge.unflagged_tokens = tokens.end - flagged;
        let stretches =
            merge.first_stretch..if flagged > tokens.start { flagged.div_ceil(stretch) } else { 0 };
        let mut stored =
            retriever.input(flags, stretches, Region([merge.antennas.clone()].into_iter().collect()));
        while let Some(flags) = stored.next().await? {
            merge.flags.extend_from_slice(&flags);
        }
        let read = move || {
            for path in files {
                salvage::read(&path, |datagram| merge.add(datagram, stream, &tokens))?;
            }
            Ok(merge)
        };
        spawn_blocking(read).await.expect("reading panicked")
    }

    /// Returns the position, `end` at most, before which the flags are stored. A gateway that has died may have left
    /// samples without flags, so it waits only while samples are missing or flags keep coming.
    async fn await_flags(&self, client: &Client, [samples, flags]: [usize; 2], end: u64) -> Result<u64> {
        let stored = |input| client.stored(input, self.antennas.clone());
        let mut last = None;
        loop {
            let flagged = stored(flags).await?.saturating_mul(self.stretch).min(end);
            if flagged == end || last == Some(flagged) {
                return Ok(flagged);
            }
            let is_complete = stored(samples).await? >= end.min(client.view().input_end(samples));
            last = is_complete.then_some(flagged);
            sleep(FLAGS_TIMEOUT).await;
        }
    }

    fn add(&mut self, datagram: &[u8], stream: u64, tokens: &Range<u64>) {
        let Some(fragment) = Fragment::decode(datagram, tokens.start) else {
            return self.undecoded_packets += 1;
        };
        let Fragment { position, first_antenna, antennas, skipped_bytes, bytes, .. } = fragment;
        let cell_bytes = antennas.saturating_mul(self.places.len() as u64);
        if fragment.stream != stream || skipped_bytes >= cell_bytes {
            return self.foreign_packets += 1;
        }
        let end = position.saturating_add((skipped_bytes + bytes.len() as u64).div_ceil(cell_bytes));
        if end <= tokens.start || tokens.end <= position {
            return;
        }
        if fragment.is_doubted {
            self.doubted_packets += 1;
        } else {
            let antennas = first_antenna as usize..(first_antenna + antennas) as usize;
            let patch = Patch { antennas, skipped_bytes: skipped_bytes as usize, bytes: bytes.into() };
            self.patches.insert((position, self.patches.len()), patch);
        }
    }

    /// Fills the holes in the dump's next tokens.
    pub fn fill(&mut self, stored: &[u8]) -> Vec<u8> {
        let (first, mut tokens) = (self.position, stored.to_vec());
        let (sample_bytes, kept_bytes) = (self.places.len(), self.kept_bytes());
        let end = first + (tokens.len() / kept_bytes / self.antennas.len()) as u64;
        // Each sample takes at least a byte, so no patch that begins earlier can reach these tokens.
        let earliest = first.saturating_sub(Fragment::MAX_BYTES as u64);
        let mut is_filled = vec![false; tokens.len()];
        for (&(start, _), patch) in self.patches.range((earliest, 0)..(end, 0)) {
            for (&byte, index) in patch.bytes.iter().zip(patch.skipped_bytes..) {
                let (sample, group) = (index / sample_bytes, patch.antennas.len());
                let (position, antenna) =
                    (start + (sample / group) as u64, patch.antennas.start + sample % group);
                if (first..end).contains(&position)
                    && self.is_hole(position, antenna)
                    && let Some(place) = self.places[index % sample_bytes]
                {
                    let cell =
                        (position - first) as usize * self.antennas.len() + antenna - self.antennas.start;
                    if !std::mem::replace(&mut is_filled[cell * kept_bytes + place], true) {
                        tokens[cell * kept_bytes + place] = byte;
                        self.merged_bytes += 1;
                    }
                }
            }
        }
        self.position = end;
        tokens
    }

    /// How many samples of single antennas have been filled in.
    pub fn merged_samples(&self) -> u64 {
        self.merged_bytes / self.kept_bytes() as u64
    }

    fn kept_bytes(&self) -> usize {
        self.places.iter().flatten().count()
    }

    fn is_hole(&self, position: u64, antenna: usize) -> bool {
        let row = (position / self.stretch - self.first_stretch) as usize * self.antennas.len();
        self.antennas.contains(&antenna) && self.flags.get(row + antenna - self.antennas.start) == Some(&0)
    }
}

/// The value of [`SalvageMerge::places`].
fn places(token: &Shape, region: &Region) -> Vec<Option<usize>> {
    let mut is_kept = vec![true; token.elem.bytes()];
    for (axis, range) in token.axes.iter().zip(&region.0).skip(1).rev() {
        let inner = |index| is_kept.iter().map(move |&it| it && range.contains(&index));
        is_kept = (0..axis.len).flat_map(inner).collect();
    }
    let mut next = 0..;
    is_kept.into_iter().map(|is_kept| if is_kept { next.next() } else { None }).collect()
}
