//! A layout says how a telescope's packets hold their samples, and which of their fields place them.
//!
//! [`Layout`] is what a user writes. [`Layout::fit`] checks that against an input. docs/layouts.md has every key.

use std::collections::{BTreeMap, BTreeSet};
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::Path;

use retune_graph::{BYTE, Elem, Shape};
use serde::Deserialize;

use crate::error::on_file;
use crate::recording::unfit;
use crate::spead::{self, Items, MAX_PLACED_AXES, Stored};
use crate::{Error, Expected, Packed, vdif};

/// What `order` and `heap` call the axis of time.
const TIME: &str = "time";

/// The order of more would not fit in an item of the salvage file.
const MAX_AXES: usize = 11;

const PRESETS: [(&str, &str); 4] = [
    ("plain", ""),
    ("meerkat-digitiser", include_str!("../layouts/meerkat-digitiser.toml")),
    ("meerkat-fengine", include_str!("../layouts/meerkat-fengine.toml")),
    ("vdif", "format = 'vdif'"),
];

#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Layout {
    format: Format,
    /// The ids of those items.
    timestamp: Option<u64>,
    samples: Option<u64>,
    /// By how much the timestamp rises with each sample or spectrum.
    pub step: Option<NonZeroU32>,
    /// The type that the input must have.
    element: Option<String>,
    /// The size of a sample that stays packed.
    bits: Option<NonZeroUsize>,
    order: Vec<String>,
    /// A heap's length along some axes.
    pub heap: BTreeMap<String, NonZeroU32>,
    place: BTreeMap<String, Field>,
    /// What the packets call each antenna, if not by its index.
    pub antenna_ids: Vec<u64>,
    pub stations: Vec<u16>,
    pub threads: Vec<u16>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Format {
    #[default]
    Spead,
    Vdif,
}

/// The bits of an item that say where a heap begins on one axis.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Field {
    pub item: u64,
    #[serde(default)]
    shift: u32,
    bits: Option<u32>,
    /// The value that stands for place 0.
    #[serde(default)]
    pub first: u64,
}

/// A layout that has been checked against an input.
#[derive(Clone, Debug)]
pub struct Fitted {
    pub packets: Packets,
    /// A heap's length along each axis of the token.
    pub heap: Vec<usize>,
    /// Unless a heap is in the tokens' order: its axes by their index in the token, with time as `None`, and its tokens.
    pub order: Option<(Vec<Option<usize>>, usize)>,
    /// Whether heaps have a known length, and so need not be whole stretches to be trusted.
    pub has_known_length: bool,
    /// By how much the timestamp rises with each token.
    pub step: u64,
}

#[derive(Clone, Debug)]
pub enum Packets {
    Spead(spead::Layout),
    Vdif(vdif::Decoder),
}

#[derive(Debug, thiserror::Error)]
#[error("the layout does not fit {token}: {why}")]
pub struct Unfit {
    token: Shape,
    why: String,
}

impl Field {
    pub fn of(&self, item: u64) -> u64 {
        let unwanted = self.bits.map_or(0, |bits| u64::MAX.unbounded_shl(bits));
        item.unbounded_shr(self.shift) & !unwanted
    }
}

impl Layout {
    /// What decides where a packet's samples go, apart from the ids, the step and the heap's shape. Runs store a digest
    /// of this text, so it must not change.
    pub fn placement(&self) -> String {
        let fields = self.place.iter().map(|(axis, Field { item, shift, bits, first })| {
            format!(" {axis}={item}/{shift}/{}/{first}", bits.unwrap_or(u64::BITS))
        });
        self.order.join(",") + &String::from_iter(fields)
    }

    /// A preset by its name, or else a file.
    pub fn load(name: &str) -> Result<Layout, Error> {
        on_file(name.as_ref(), || {
            let text = match PRESETS.iter().find(|it| it.0 == name) {
                Some((_, text)) => text.to_string(),
                None if Path::new(name).exists() => std::fs::read_to_string(name)?,
                None => {
                    return unfit(format!(
                        "it is no file, and none of {}",
                        PRESETS.map(|it| it.0).join(", ")
                    ));
                }
            };
            toml::from_str(&text).or_else(|error| unfit(error.to_string()))
        })
    }

    /// `token` must have a first axis.
    pub fn fit(&self, token: &Shape, expected: &Expected) -> Result<Fitted, Unfit> {
        let fitted = match self.format {
            Format::Vdif => self.fit_vdif(token, expected),
            Format::Spead if self.place.is_empty() => self.fit_plain(token),
            Format::Spead => self.fit_spead(token, expected),
        };
        fitted.map_err(|why| Unfit { token: token.clone(), why })
    }

    /// `None` unless samples stay packed in this token.
    pub fn packing(&self, token: &Shape) -> Option<Packed> {
        match self.format {
            Format::Vdif => (token.elem == Elem::U8).then_some(Packed::AnyVdif),
            Format::Spead => self.bits.map(|it| Packed::Bits(it.get())),
        }
    }

    fn heap_len(&self, axis: &str) -> Option<usize> {
        self.heap.get(axis).map(|it| it.get() as usize)
    }

    fn fit_plain(&self, token: &Shape) -> Result<Fitted, String> {
        let mut sample = token.clone();
        let antennas = &mut sample.axes[0];
        antennas.len = self.heap_len(&antennas.name).unwrap_or(1);
        let allowed = Layout { heap: self.heap.clone(), step: self.step, ..Layout::default() };
        if *self != allowed || self.heap.keys().any(|it| *it != antennas.name) {
            return Err(
                "the plain layout, which has no `place`, takes only --heap-antennas and --timestamp-step"
                    .into(),
            );
        }
        Ok(Fitted {
            heap: sample.axes.iter().map(|it| it.len).collect(),
            packets: Packets::Spead(spead::Layout { covers_array: sample == *token, sample, items: None }),
            order: None,
            has_known_length: false,
            step: self.step.map_or(1, |it| it.get().into()),
        })
    }

    fn fit_vdif(&self, token: &Shape, expected: &Expected) -> Result<Fitted, String> {
        let (stations, threads) = (self.stations.clone(), self.threads.clone());
        if *self != (Layout { format: Format::Vdif, stations, threads, ..Layout::default() }) {
            return Err("VDIF takes only --stations and --threads, since its headers say the rest".into());
        }
        let places = (indices(&self.stations, "station")?, indices(&self.threads, "thread")?);
        let decoder = vdif::Decoder::new(token, places.0, places.1, expected)?;
        Ok(Fitted {
            heap: decoder.heap(),
            packets: Packets::Vdif(decoder),
            order: None,
            has_known_length: true,
            step: 1,
        })
    }

    fn fit_spead(&self, token: &Shape, expected: &Expected) -> Result<Fitted, String> {
        let mut names = self.heap.keys().chain(&self.order).filter(|it| *it != TIME).chain(self.place.keys());
        if let Some(name) = names.find(|it| token.axis(it).is_none()) {
            return Err(format!("it needs an axis `{name}`"));
        } else if let Some(element) = self.element.as_ref().filter(|it| *it != token.elem.name()) {
            return Err(format!("it needs tokens of {element}"));
        } else if token.axes.len() > MAX_AXES {
            return Err(format!("it takes at most {MAX_AXES} axes"));
        } else if !(self.stations.is_empty() && self.threads.is_empty()) {
            return Err("--stations and --threads are only for VDIF".into());
        }
        self.packing(token).map_or(Ok(()), |it| it.check(expected))?;
        let (sample, samples_a_token) = (self.sample(token)?, self.samples_a_token(token)?);
        let tokens = match self.heap_len(TIME) {
            Some(len) if !len.is_multiple_of(samples_a_token) => {
                return Err(format!("a heap's {len} samples are not whole tokens of {samples_a_token}"));
            }
            len => len.map(|it| it / samples_a_token),
        };
        let axes = self.stored_axes(&sample)?;
        let long = axes.iter().filter(|axis| axis.map_or(tokens, |it| Some(sample.axes[it].len)) != Some(1));
        let order = match tokens {
            _ if long.is_sorted() => None,
            Some(tokens) => Some((axes.clone(), tokens)),
            None => return Err("say how many samples or spectra a heap has, as in --heap time=256".into()),
        };
        let step = self.step.ok_or(
            "say by how much the timestamp rises with each sample or spectrum, with --timestamp-step",
        )?;
        let stored = Stored {
            lens: axes.iter().map(|axis| axis.map_or(tokens, |it| Some(sample.axes[it].len))).collect(),
            is_reordered: order.is_some(),
            packed_bits: self.bits.map(NonZeroUsize::get),
            bytes: tokens.map(|it| it * sample.bytes()),
        };
        let items = Items {
            timestamp: self.timestamp.ok_or("it names no item `timestamp`")?,
            samples: self.samples.ok_or("it names no item `samples`")?,
            fields: self.fields(token)?,
            antennas: indices(&self.antenna_ids, "antenna id")?,
            stored,
        };
        Ok(Fitted {
            heap: sample.axes.iter().map(|it| it.len).collect(),
            packets: Packets::Spead(spead::Layout { sample, covers_array: false, items: Some(items) }),
            order,
            has_known_length: tokens.is_some(),
            step: u64::from(step.get()) * samples_a_token as u64,
        })
    }

    /// One heap's part of a token.
    fn sample(&self, token: &Shape) -> Result<Shape, String> {
        let mut sample = token.clone();
        for axis in &mut sample.axes {
            let (name, is_placed) = (&axis.name, self.place.contains_key(&axis.name));
            axis.len = match self.heap_len(name) {
                Some(len) if is_placed || len == axis.len => len,
                Some(len) => return Err(format!("it needs {name}={len}")),
                None if is_placed && self.order.contains(name) => {
                    return Err(format!("say how long a heap is along `{name}`, as in --heap {name}=16"));
                }
                None if is_placed => 1,
                None => axis.len,
            };
        }
        Ok(sample)
    }

    fn samples_a_token(&self, token: &Shape) -> Result<usize, String> {
        let Some(bits) = self.bits.map(NonZeroUsize::get) else { return Ok(1) };
        match token.axes.last().filter(|it| it.name == BYTE && token.elem == Elem::U8) {
            Some(axis) if (8 * axis.len).is_multiple_of(bits) => Ok(8 * axis.len / bits),
            _ => Err(format!(
                "its samples stay packed, so it needs u8 with a last axis `{BYTE}` of whole {bits}-bit samples"
            )),
        }
    }

    /// All of a heap's axes, slowest first: each by its index in the token, and time as `None`.
    fn stored_axes(&self, sample: &Shape) -> Result<Vec<Option<usize>>, String> {
        let mut axes =
            Vec::from_iter(self.order.iter().map(|name| sample.axis(name).filter(|_| name != TIME)));
        if BTreeSet::from_iter(&axes).len() < axes.len() || !(axes.is_empty() || axes.contains(&None)) {
            return Err(format!("its `order` must have `{TIME}`, and no axis twice"));
        }
        let mut faster = axes.iter().skip_while(|it| it.is_some()).flatten().map(|&it| &sample.axes[it]);
        if self.bits.is_some()
            && self.order.iter().all(|it| it != BYTE)
            && let Some(axis) = faster.find(|it| it.len > 1)
        {
            return Err(format!(
                "packed samples cannot be parted along `{}`, so `{TIME}` must be last in its `order`",
                axis.name
            ));
        }
        axes.extend(self.order.is_empty().then_some(None));
        for (index, axis) in sample.axes.iter().enumerate() {
            let is_implied = self.order.is_empty() || axis.len == 1 || axis.name == BYTE;
            match axes.contains(&Some(index)) {
                true => {}
                false if is_implied => axes.push(Some(index)),
                false => return Err(format!("its heaps have no axis `{}`", axis.name)),
            }
        }
        Ok(axes)
    }

    fn fields(&self, token: &Shape) -> Result<Vec<Option<Field>>, String> {
        let fields = Vec::from_iter(token.axes.iter().map(|it| self.place.get(&it.name).copied()));
        let (antennas, ids) = (&token.axes[0], self.antenna_ids.len());
        if fields[0].is_none() || token.axis("antenna").is_some_and(|it| it > 0) {
            Err("the first axis must be that of the antennas, and must have a `place`".into())
        } else if fields.iter().skip(MAX_PLACED_AXES).any(Option::is_some) {
            Err(format!("only the first {MAX_PLACED_AXES} axes can have a `place`"))
        } else if ids != 0 && ids != antennas.len {
            Err(format!(
                "--antenna-ids has {ids} ids, and needs one for each of the input's {}",
                antennas.len
            ))
        } else {
            Ok(fields)
        }
    }
}

/// The index of each id in a list.
fn indices<T: Copy + Ord + std::fmt::Display>(ids: &[T], what: &str) -> Result<BTreeMap<T, u64>, String> {
    let indices = BTreeMap::from_iter(ids.iter().copied().zip(0..));
    match ids.iter().zip(0..).find(|(id, index)| indices[id] != *index) {
        Some((id, _)) => Err(format!("the {what} {id} is listed twice")),
        None => Ok(indices),
    }
}
