//! Finds what the disk holds, whatever happened to it.

use std::collections::BTreeMap;
use std::path::PathBuf;

use crate::canary::Canary;
use crate::disk::Disk;
use crate::journal::{Entry, FIRST_EXTENT, Head, Leaf};
use crate::payload::Place;
use crate::retry::Retry;
use crate::space::Extent;
use crate::witness::JournalEnd;
use crate::{Error, Label, Result};

/// What a store held when it was opened.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Found {
    /// Every record that is synced, with the length of its payload. Some may have been freed before.
    pub labels: Vec<(Label, u64)>,
    /// The last memo that reached the disk.
    pub memo: Option<Vec<u8>>,
    /// The file shows harm that no power cut explains, so synced records may be missing.
    pub damaged: bool,
    /// Where the old file was moved to, if none of its journal could be read. The store has then begun a new one.
    pub set_aside: Option<PathBuf>,
}

pub struct Recovered {
    /// `None` for a new store, and for one of which nothing can be read.
    pub head: Option<Head>,
    pub places: BTreeMap<Label, Place>,
    pub memo: Option<Vec<u8>>,
    /// How far the journal is whole. It means nothing if the store is damaged.
    pub end: JournalEnd,
    pub damaged: bool,
}

pub fn recover(disk: &dyn Disk) -> Result<Recovered> {
    let end = disk.pages()?;
    let inside = |extents: &[Extent]| extents.iter().all(|extent| extent.end <= end);
    let (wait, canary) = (|delay| disk.wait(delay), Canary::new(disk, end));
    let retry = &mut Retry::patient(&wait, Some(&canary));
    let heads = read_heads(disk, end, &canary, retry)?;
    // A journal's pages are synced before its head is written, so no power cut leaves them past the end.
    let truncated = heads.iter().any(|head| !inside(&head.extents));
    let Some((head, leaves)) = newest_journal(disk, heads, retry)? else {
        return Ok(Recovered {
            head: None,
            places: BTreeMap::new(),
            memo: None,
            end: JournalEnd::default(),
            damaged: end > FIRST_EXTENT.end,
        });
    };
    let unproven = leaves.last().map_or(0, |leaf| leaf.group).max(head.first_group);
    let has_holes = leaves.iter().filter(|leaf| leaf.index < unproven).count() as u64 != unproven - 1;
    let lost_leaves = has_holes || truncated;

    let retry = if lost_leaves { retry } else { &mut Retry::brief(&wait, Some(&canary)) };
    let mut is_intact = |place: &Place| -> Result<bool> {
        Ok(inside(&place.extents) && retry.read_if_intact(|| place.read(disk))?.is_some())
    };
    let (mut places, mut memo) = (BTreeMap::new(), None);
    let mut whole_leaves =
        1 + (1..).zip(&leaves).take_while(|(index, leaf)| leaf.index == *index).count() as u64;
    for leaf in leaves {
        for entry in leaf.entries {
            match entry {
                Entry::Written(label, place) if leaf.index >= unproven && !is_intact(&place)? => {
                    whole_leaves = whole_leaves.min(leaf.index);
                    // If this was synced and then harmed, the pages of the record that it replaced were let go.
                    if let Some(replaced) = places.get(&label)
                        && !is_intact(replaced)?
                    {
                        places.remove(&label);
                    }
                }
                Entry::Written(label, place) => _ = places.insert(label, place),
                Entry::Freed(label) => _ = places.remove(&label),
                Entry::Memo(newer) => memo = Some(newer),
            }
        }
    }

    let listed = places.len();
    places.retain(|_, place| inside(&place.extents));
    // A lost leaf may have freed records whose pages now hold something else.
    if lost_leaves {
        for (label, place) in std::mem::take(&mut places) {
            if is_intact(&place)? {
                places.insert(label, place);
            }
        }
    }
    drop_overlaps(&head, &mut places);
    let end = JournalEnd { nonce: head.nonce, leaves: whole_leaves };
    Ok(Recovered { damaged: lost_leaves || places.len() < listed, end, head: Some(head), places, memo })
}

/// A file that has outgrown its first extent once had a head, so finding none is retried like a wrong checksum.
fn read_heads(disk: &dyn Disk, end: u64, canary: &Canary, retry: &mut Retry) -> Result<Vec<Head>> {
    let heads = Head::read_all(disk, retry)?;
    if !heads.is_empty() || end <= FIRST_EXTENT.end {
        return Ok(heads);
    }
    let wait = |delay| disk.wait(delay);
    let read = || Some(Head::read_all(disk, retry)?).filter(|heads| !heads.is_empty()).ok_or(Error::Corrupt);
    Ok(Retry::brief(&wait, Some(canary)).read_if_intact(read)?.unwrap_or_default())
}

/// A journal counts once its opening list is whole, or a later leaf shows that it once was.
fn newest_journal(disk: &dyn Disk, heads: Vec<Head>, retry: &mut Retry) -> Result<Option<(Head, Vec<Leaf>)>> {
    let mut best_effort = None;
    for head in heads {
        let Some(leaves) = head.read_leaves(disk, retry)? else { return Ok(None) };
        let went_on = leaves.last().is_some_and(|leaf| leaf.index >= head.first_group);
        if went_on || leaves.len() as u64 + 1 == head.first_group {
            return Ok(Some((head, leaves)));
        }
        best_effort.get_or_insert((head, leaves));
    }
    Ok(best_effort)
}

/// After lost leaves, two records with equal bytes can claim one page. Freeing one would undermine the other.
fn drop_overlaps(head: &Head, places: &mut BTreeMap<Label, Place>) {
    let mut claimed: BTreeMap<u64, u64> =
        head.extents.iter().map(|extent| (extent.start, extent.end)).collect();
    places.retain(|_, place| {
        let is_taken =
            |new: &Extent| claimed.range(..new.end).next_back().is_some_and(|(_, &end)| end > new.start);
        let alone = !place.extents.iter().any(is_taken);
        if alone {
            claimed.extend(place.extents.iter().map(|extent| (extent.start, extent.end)));
        }
        alone
    });
}
