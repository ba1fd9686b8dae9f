//! Refuses a gateway that would put samples in other places than the run's other gateways do.

use std::collections::BTreeSet;

use retune_formats::layout::{Fitted, Layout, Packets};
use retune_formats::{Expected, Stated};
use retune_graph::{Rectangle, overlap};
use retune_protocol::view::View;

use super::GatewayOptions;
use super::coverage::Coverage;
use crate::record::Senders;
use crate::{Error, Result};

/// What a gateway's options say of where samples go.
#[derive(Clone)]
pub(super) struct Placement {
    coverage: Coverage,
    layout: (Layout, Fitted),
    /// The digest of the layout that a gateway has if it is given none, nor the shape of a heap.
    usual_layout: Option<u32>,
    /// The origin that the operator gave, and the one that holds if nobody has given any.
    origin: Option<u64>,
    usual_origin: Option<u64>,
    /// VDIF's origin and step follow from the program, so they are never guesses.
    is_spead: bool,
    replaced_ids: Option<u32>,
    has_own_senders: bool,
}

impl Placement {
    pub fn new(
        coverage: &Coverage,
        options: &GatewayOptions,
        fitted: &Fitted,
        stated: &Stated,
        expected: &Expected,
    ) -> Placement {
        let plain = Layout::load("plain").expect("it is a preset");
        Placement {
            usual_layout: plain.fit(coverage.grid.token(), expected).ok().map(|it| layout_code(&plain, &it)),
            coverage: coverage.clone(),
            layout: (options.layout.clone(), fitted.clone()),
            origin: options.origin,
            usual_origin: match &fitted.packets {
                Packets::Spead(_) => Some(0),
                Packets::Vdif(decoder) => stated.start.and_then(|it| decoder.timestamp(it)),
            },
            is_spead: matches!(fitted.packets, Packets::Spead(_)),
            replaced_ids: options.replaced_ids,
            has_own_senders: options.has_own_senders,
        }
    }

    /// What a gateway that starts now is to record. It has been compared with all other slices, but not with its own.
    pub fn choose(&self, view: &View, is_alone: bool) -> Result<Senders> {
        let ([slice, _], (layout, fitted)) = (self.coverage.slice_ids(), &self.layout);
        let noted = slice.record(view).gateway;
        let origin = self.origin.or(noted.map(|it| it.origin)).or(self.usual_origin).ok_or_else(|| {
            Error::Invalid(
                "VDIF needs the time of sample 0, from the year 2000 on; submit with -D start=TIME".into(),
            )
        })?;
        let ours = Senders {
            origin,
            step: fitted.step,
            ids: self.ids_code(&slice.range),
            layout: Some(layout_code(layout, fitted)),
            is_origin_guessed: self.is_spead
                && self.origin.is_none()
                && noted.is_none_or(|it| it.is_origin_guessed),
            is_step_guessed: self.is_spead
                && layout.step.is_none()
                && noted.is_none_or(|it| it.is_step_guessed),
        };
        if binding(noted, origin, is_alone).is_none() {
            self.check_beside(ours, view)?.iter().for_each(|doubt| tracing::warn!("{doubt}"));
        }
        Ok(ours)
    }

    /// Whether the input's other gateways show that our senders count from sample zero. One of them must have been told
    /// so, or have placed a heap, which it does only once it knows.
    pub fn is_zero_origin_shared(&self, view: &View, has_any_placed: bool) -> bool {
        let [slice, _] = self.coverage.slice_ids();
        let others = Vec::from_iter(slice.neighbours(view).filter_map(|it| it.1.gateway));
        others.iter().all(|it| it.origin == 0 && !self.has_own_senders)
            && (has_any_placed || others.iter().any(|it| !it.is_origin_guessed))
    }

    /// Older records have a digest that leaves out the shape of a heap.
    fn is_other_layout(&self, noted: u32) -> bool {
        let (layout, fitted) = &self.layout;
        noted != layout_code(layout, fitted) && noted != code(layout.placement().as_bytes())
    }

    fn ids_code(&self, range: &Rectangle) -> u32 {
        self.coverage.ids_code(&self.layout.0, &self.layout.1, range.first())
    }

    /// Compares with what an earlier gateway of the slice has `noted`.
    pub fn check_after(&self, ours: Senders, noted: Option<Senders>) -> Result<()> {
        let Some(Senders { origin, step, ids, layout, .. }) = noted else { return Ok(()) };
        Err(Error::Invalid(if origin != ours.origin {
            format!("this stream began at timestamp {origin}, and keeps that origin")
        } else if step != ours.step {
            format!(
                "this stream's timestamps rise by {step} with each token, not {}; give the same --layout and --timestamp-step as before",
                ours.step
            )
        } else if ids != ours.ids && Some(ids) != self.replaced_ids {
            format!(
                "this slice's last gateway had other --antenna-ids, --stations or --threads; give the same, or add --replace-ids {ids} if the array has really changed"
            )
        } else if let Some(layout) =
            layout.filter(|&it| self.is_other_layout(it) && Some(it) != self.replaced_ids)
        {
            format!(
                "this slice's last gateway had a --layout, --heap or --heap-antennas that places samples otherwise; give the same, or add --replace-ids {layout} if the senders have really changed"
            )
        } else {
            return Ok(());
        }))
    }

    /// Compares a slice's first gateway with those of the input's other slices. Returns the differences that the
    /// operator has stated for both, and so may mean.
    pub fn check_beside(&self, ours: Senders, view: &View) -> Result<BTreeSet<String>> {
        let ([slice, _], mut doubts) = (self.coverage.slice_ids(), BTreeSet::new());
        let refuse = |why| Err(Error::Invalid(why));
        for (range, theirs) in slice.neighbours(view).filter_map(|(range, it)| Some((range, it.gateway?))) {
            let Senders { origin, step, .. } = theirs;
            let (has_other_origin, has_other_step) = (origin != ours.origin, step != ours.step);
            if has_other_origin && self.origin.is_none() {
                return refuse(format!(
                    "another slice of this input began at timestamp {origin}, so give --origin"
                ));
            }
            if has_other_step && ours.is_step_guessed {
                return refuse(format!(
                    "the timestamps of another slice of this input rise by {step} with each token, so give --timestamp-step"
                ));
            }
            // One number that differs may be a slip. Two that are stated for both slices describe another counter.
            if has_other_origin && has_other_step {
                doubts.insert(format!(
                    "another slice of this input has the origin {origin} and the step {step}, which is right only if its senders have another counter"
                ));
            }
            let shares_antennas = overlap(&range.first(), &slice.range.first()).is_some();
            // Other antennas may have other digitisers, but a default beside a stated layout is likely a slip.
            let must_agree = shares_antennas || [ours.layout, theirs.layout].contains(&self.usual_layout);
            let slips = [
                (has_other_origin && theirs.is_origin_guessed, "no --origin, and took 0"),
                (has_other_step && theirs.is_step_guessed, "no --timestamp-step, and took another"),
                (has_other_origin && !has_other_step, &format!("--origin {origin}")),
                (has_other_step && !has_other_origin, &format!("--timestamp-step {step}")),
                (theirs.ids != self.ids_code(range), "other --antenna-ids, --stations or --threads"),
                (
                    must_agree && theirs.layout.is_some_and(|it| self.is_other_layout(it)),
                    "another --layout, --heap or --heap-antennas",
                ),
            ];
            if let Some((_, slip)) = slips.into_iter().find(|it| it.0 && !self.has_own_senders) {
                return refuse(format!(
                    "the gateway of the slice {range} of this input had {slip}, so one of the two would misplace its \
                     samples; if both are right, or only this one is, add --own-senders"
                ));
            }
        }
        Ok(doubts)
    }
}

/// What an earlier gateway has `noted`, unless `origin` corrects a default under which nothing was or will be placed.
pub(super) fn binding(noted: Option<Senders>, origin: u64, is_alone: bool) -> Option<Senders> {
    noted.filter(|it| !(is_alone && it.is_origin_guessed && it.origin != origin))
}

fn layout_code(layout: &Layout, fitted: &Fitted) -> u32 {
    let heap = fitted.heap.iter().map(|len| format!(" {len}"));
    code((layout.placement() + &String::from_iter(heap)).as_bytes())
}

/// A digest that is never 0. Records store it, so the way in which it is made must not change.
pub(super) fn code(bytes: &[u8]) -> u32 {
    let [a, b, c, d, ..] = *blake3::hash(bytes).as_bytes();
    u32::from_le_bytes([a, b, c, d]).max(1)
}
