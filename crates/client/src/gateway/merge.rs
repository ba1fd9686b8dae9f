//! Fills the holes of a dump with samples from salvage files. What the stream has as real is never changed.
//!
//! Only samples whose timestamps the gateway believed go into the dump. The others are kept apart.
//! Input that the cluster has released is all holes. Its flags are unknown, so samples that may have had a rival in the
//! stream are kept apart there too.

use std::collections::{BTreeMap, HashSet};
use std::net::SocketAddr;
use std::ops::{Range, RangeInclusive};
use std::path::PathBuf;
use std::time::Duration;

use retune_formats::spead::salvage::{self, Acquittal, Contradiction, Fragment, stream_tag};
use retune_graph::{Rectangle, Region};
use retune_strided::strides;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::coverage::Coverage;
use crate::record::Record;
use crate::{Client, Error, Result, Retriever};

/// How long a dump waits for flags that have stopped short of their samples.
const FLAGS_TIMEOUT: Duration = Duration::from_secs(1);

/// The salvaged samples for some tokens of an input.
pub struct SalvageMerge {
    /// By the position at which they begin, and then in the order of the files.
    patches: BTreeMap<(u64, usize), Patch>,
    /// The cases whose doubt has ended.
    acquitted: HashSet<u64>,
    /// The senders whose descriptors have contradicted the layout.
    contradictors: HashSet<SocketAddr>,
    /// The most tokens that one of them reaches over.
    longest_patch: u64,
    /// The flags that cover the dump, from the stretch `first_stretch` on, with `width` for each stretch.
    flags: Vec<u8>,
    width: usize,
    first_stretch: u64,
    coverage: Coverage,
    /// The dump's part of a token, and the index of each of its elements' flag.
    region: Region,
    flag_of_each: Vec<usize>,
    /// That of the next token to be filled.
    position: u64,
    merged_bytes: u64,
    doubted_bytes: u64,
    /// Whether the operator has stated that senders without descriptors had the plain layout.
    is_layout_stated: bool,
    /// The packets of such senders that are not merged for want of that.
    pub undescribed_packets: u64,
    /// The packets that the gateway could not decode, whatever their time.
    pub undecoded_packets: u64,
    /// The stretches of the files that fail their checksums, whatever their time.
    pub damaged_stretches: u64,
    /// The packets that are of another run or input.
    pub foreign_packets: u64,
    /// How many of the last tokens have no flags yet, and so are left as they are.
    pub unflagged_tokens: u64,
    /// Whether the tokens that are being filled have been released.
    is_released: bool,
    /// The first and the last released token of which the files lack any sample.
    pub unsalvaged: Option<RangeInclusive<u64>>,
}

struct Patch {
    /// The axes along which its elements lie, slowest first. The first is time, and has no end.
    axes: Vec<PatchAxis>,
    skipped_bytes: usize,
    bytes: Vec<u8>,
    is_doubted: bool,
    may_have_rival: bool,
    case: Option<u64>,
    /// It is there if the sender had not described these samples.
    undescribed_sender: Option<SocketAddr>,
}

enum PatchAxis {
    /// With its length, and the tokens that each step takes.
    Time(usize, u64),
    /// With its index in the token, and the patch's part of it.
    Token(usize, Range<usize>),
}

impl SalvageMerge {
    /// Reads `files`, and the flags that say where the holes are. The dump has `region` of each token.
    pub async fn open(
        client: &Client,
        retriever: &Retriever,
        (input, tokens, region): (usize, Range<u64>, &Region),
        files: Vec<PathBuf>,
        is_layout_stated: bool,
    ) -> Result<SalvageMerge> {
        let (graph, stream) = (retriever.graph(), stream_tag(client.run().await?.0.0, input));
        let sources = client.view().sources;
        let flags =
            sources.iter().filter(|it| it.input == input).find_map(|it| Record::parse(&it.note).flags);
        // A feed of release d8f0b98b erased the gateway's note, but most programs have only one input that can be the flags.
        let name = &graph.inputs[input].name;
        let token = &graph[graph.inputs[input].stream].shape;
        let slice = Rectangle::of_region(token, region).slice(token);
        let candidates =
            graph.inputs.iter().filter_map(|it| Coverage::new(graph, name, &it.name, slice.clone()).ok());
        let candidates =
            Vec::from_iter(candidates.filter(|it| flags.is_none_or(|flags| flags == it.inputs[1])));
        let Ok::<[_; 1], _>([coverage]) = candidates.try_into() else {
            return Err(Error::Invalid(format!(
                "no input is known to have a gateway's flags for `{name}`, so its holes are unknown"
            )));
        };
        let ([_, flags], stretch) = (coverage.inputs, coverage.grid.stretch());
        let flag_region = coverage.grid.flags().region(&coverage.grid.covering(&slice));
        let mut merge = SalvageMerge {
            patches: BTreeMap::new(),
            acquitted: HashSet::new(),
            contradictors: HashSet::new(),
            longest_patch: 0,
            flags: Vec::new(),
            width: flag_region.elements(),
            first_stretch: tokens.start / stretch,
            region: region.clone(),
            flag_of_each: coverage.grid.flag_of_each(&slice),
            coverage,
            position: tokens.start,
            merged_bytes: 0,
            doubted_bytes: 0,
            is_layout_stated,
            undescribed_packets: 0,
            undecoded_packets: 0,
            damaged_stretches: 0,
            foreign_packets: 0,
            unflagged_tokens: 0,
            is_released: false,
            unsalvaged: None,
        };
        let flagged = merge.await_flags(client, tokens.end).await?.max(tokens.start);
        merge.unflagged_tokens = tokens.end - flagged;
        let stretches =
            merge.first_stretch..if flagged > tokens.start { flagged.div_ceil(stretch) } else { 0 };
        let mut stored = retriever.input(flags, stretches, flag_region);
        while let Some((flags, _)) = stored.next_or_zeros().await? {
            merge.flags.extend_from_slice(&flags);
        }
        let read = move || {
            for path in files {
                let add = |sender, datagram: &[u8]| merge.add(sender, datagram, stream, &tokens);
                merge.damaged_stretches += salvage::read(&path, add)?;
            }
            // What is damaged may have been the note of any sender's contradiction.
            let may_contradict =
                |sender| merge.damaged_stretches > 0 || merge.contradictors.contains(&sender);
            for patch in merge.patches.values_mut() {
                patch.is_doubted &= patch.case.is_none_or(|it| !merge.acquitted.contains(&it));
                patch.is_doubted |= patch.undescribed_sender.is_some_and(may_contradict);
            }
            Ok(merge)
        };
        spawn_blocking(read).await.expect("reading panicked")
    }

    /// Returns the position, `end` at most, before which the flags are stored. A gateway that has died may have left
    /// samples without flags, so it waits only while samples are missing or flags keep coming.
    async fn await_flags(&self, client: &Client, end: u64) -> Result<u64> {
        let ([samples, flags], [our_samples, our_flags]) = (self.coverage.inputs, self.coverage.rectangles());
        let mut last = None;
        loop {
            let flagged = client
                .stored(flags, our_flags.clone())
                .await?
                .saturating_mul(self.coverage.grid.stretch())
                .min(end);
            if flagged == end || last == Some(flagged) {
                return Ok(flagged);
            }
            let is_complete = client.stored(samples, our_samples.clone()).await?
                >= end.min(client.view().input_end(samples));
            last = is_complete.then_some(flagged);
            sleep(FLAGS_TIMEOUT).await;
        }
    }

    fn add(&mut self, sender: SocketAddr, datagram: &[u8], stream: u64, tokens: &Range<u64>) {
        let Some(fragment) = Fragment::decode(datagram, tokens.start) else {
            return match (Acquittal::decode(datagram), Contradiction::decode(datagram)) {
                (Some(Acquittal { case }), _) => _ = self.acquitted.insert(case),
                (_, Some(it)) => self.contradictors.extend((it.stream == stream).then_some(sender)),
                _ => self.undecoded_packets += 1,
            };
        };
        let Fragment { position, skipped_bytes, bytes, is_doubted, case, .. } = fragment;
        let Some((axes, unit, unit_bytes)) =
            self.axes_of(&fragment).filter(|it| fragment.stream == stream && skipped_bytes < it.2)
        else {
            return self.foreign_packets += 1;
        };
        let length = (skipped_bytes + bytes.len() as u64).div_ceil(unit_bytes) * unit;
        if position.saturating_add(length) <= tokens.start || tokens.end <= position {
            return;
        }
        if fragment.is_undescribed && !self.is_layout_stated {
            return self.undescribed_packets += 1;
        }
        let undescribed_sender = fragment.is_undescribed.then_some(sender);
        let patch = Patch {
            axes,
            skipped_bytes: skipped_bytes as usize,
            bytes: bytes.into(),
            is_doubted,
            may_have_rival: fragment.may_have_rival,
            case,
            undescribed_sender,
        };
        self.patches.insert((position, self.patches.len()), patch);
        self.longest_patch = self.longest_patch.max(length);
    }

    /// Also returns the tokens and the bytes that one step along the first takes. It is `None` if they are not the input's.
    fn axes_of(&self, fragment: &Fragment) -> Option<(Vec<PatchAxis>, u64, u64)> {
        let (token, first) = (self.coverage.grid.token(), fragment.first_antenna as usize);
        let mut stated =
            [first..first + fragment.antennas as usize].into_iter().chain(fragment.ranges.clone());
        let region =
            Region(token.whole().0.into_iter().map(|whole| stated.next().unwrap_or(whole)).collect());
        let usual = Vec::from_iter([None].into_iter().chain((0..token.axes.len()).map(Some)));
        let (order, unit) = fragment.order.clone().unwrap_or((usual.clone(), 1));
        let is_order = order.len() == usual.len() && usual.iter().all(|it| order.contains(it));
        if !is_order || !token.whole().contains(&region) {
            return None;
        }
        let inner = order.iter().map(|axis| {
            axis.map_or(PatchAxis::Time(unit, 1), |it| PatchAxis::Token(it, region.0[it].clone()))
        });
        let axes = [PatchAxis::Time(usize::MAX, unit as u64)].into_iter().chain(inner).collect();
        Some((axes, unit as u64, unit.checked_mul(region.elements() * token.elem.bytes())? as u64))
    }

    /// How many salvaged packets for the dump's time are doubted, whether their places are holes or not.
    pub fn doubted_packets(&self) -> u64 {
        self.patches.values().filter(|it| it.is_doubted).count() as u64
    }

    /// Whether any samples may be kept apart. Input can be released while it is dumped.
    pub fn may_doubt(&self) -> bool {
        self.patches.values().any(|it| it.is_kept_apart(true))
    }

    /// Fills the holes in the dump's next tokens. Also returns the same tokens with nothing but the doubted samples for
    /// the holes that are left.
    pub fn fill(&mut self, stored: &[u8], is_released: bool) -> [Vec<u8>; 2] {
        self.is_released = is_released;
        let (mut tokens, mut doubted) = (stored.to_vec(), vec![0; stored.len()]);
        let mut is_filled = vec![false; stored.len()];
        self.merged_bytes += self.apply(false, &mut tokens, &mut is_filled);
        if is_released {
            let lacking = (self.position..)
                .zip(is_filled.chunks(self.token_bytes()))
                .filter(|it| it.1.contains(&false));
            for (token, _) in lacking {
                self.unsalvaged = Some(self.unsalvaged.as_ref().map_or(token, |it| *it.start())..=token);
            }
        }
        self.doubted_bytes += self.apply(true, &mut doubted, &mut is_filled);
        self.position += (stored.len() / self.token_bytes()) as u64;
        [tokens, doubted]
    }

    /// Puts the believed or the doubted patches into the holes that are not filled yet, and returns the bytes.
    fn apply(&self, are_doubted: bool, tokens: &mut [u8], is_filled: &mut [bool]) -> u64 {
        let (elements, element_bytes) = (self.region.elements(), self.coverage.grid.token().elem.bytes());
        let (first, end) = (self.position, self.position + (tokens.len() / self.token_bytes()) as u64);
        let strides = strides(&Vec::from_iter(self.region.0.iter().map(Range::len)));
        let patches = self.patches.range((first.saturating_sub(self.longest_patch), 0)..(end, 0));
        let mut patches = patches.filter(|it| it.1.is_kept_apart(self.is_released) == are_doubted).peekable();
        if patches.peek().is_none() {
            return 0;
        }
        let (before, was_filled) = (tokens.to_vec(), is_filled.to_vec());
        for (&(start, _), patch) in patches {
            for (&byte, index) in patch.bytes.iter().zip(patch.skipped_bytes..) {
                if let Some((later, element)) = patch.locate(index / element_bytes, &self.region, &strides)
                    && (first..end).contains(&(start + later))
                    && self.is_hole(start + later, element)
                {
                    let place = ((start + later - first) as usize * elements + element) * element_bytes
                        + index % element_bytes;
                    if !std::mem::replace(&mut is_filled[place], true) {
                        tokens[place] = byte;
                    }
                }
            }
        }
        // Packets may meet inside a number, and a part of one would be another number.
        let mut bytes = 0;
        for place in (0..tokens.len()).step_by(element_bytes).map(|it| it..it + element_bytes) {
            if is_filled[place.clone()].contains(&false) {
                tokens[place.clone()].copy_from_slice(&before[place.clone()]);
                is_filled[place].fill(false);
            } else if !was_filled[place.start] {
                bytes += element_bytes as u64;
            }
        }
        bytes
    }

    /// How many samples of single antennas have been filled in, and how many are doubted.
    pub fn samples(&self) -> [u64; 2] {
        [self.merged_bytes, self.doubted_bytes]
            .map(|it| it / (self.token_bytes() / self.region.0[0].len()) as u64)
    }

    fn token_bytes(&self) -> usize {
        self.region.elements() * self.coverage.grid.token().elem.bytes()
    }

    fn is_hole(&self, position: u64, element: usize) -> bool {
        let row = (position / self.coverage.grid.stretch() - self.first_stretch) as usize;
        self.is_released || self.flags.get(row * self.width + self.flag_of_each[element]) == Some(&0)
    }
}

impl Patch {
    fn is_kept_apart(&self, is_released: bool) -> bool {
        self.is_doubted || (is_released && self.may_have_rival)
    }

    /// How many tokens after its start one of its elements belongs, and at which index of `region`, if it lies in that.
    fn locate(&self, mut index: usize, region: &Region, strides: &[usize]) -> Option<(u64, usize)> {
        let (mut later, mut element) = (0, 0);
        let mut next = |len| {
            let place = index % len;
            index /= len;
            place
        };
        for axis in self.axes.iter().rev() {
            match *axis {
                PatchAxis::Time(len, step) => later += next(len) as u64 * step,
                PatchAxis::Token(axis, ref range) => {
                    let place =
                        Some(range.start + next(range.len())).filter(|it| region.0[axis].contains(it))?;
                    element += (place - region.0[axis].start) * strides[axis];
                }
            }
        }
        Some((later, element))
    }
}
